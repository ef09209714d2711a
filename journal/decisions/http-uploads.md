# JSON Lines uploads: order, memory and parsing

## Order

The lines of one `POST /v1/appends` must enter the log in order, and be pipelined.

| Option | Result |
|---|---|
| Submit in order, and nothing else | The first version, and a wrong guess. It passes against a backend that commits on arrival. Reading the sequencer showed that an ID that needs an index lookup is overtaken by later ones, even in a healthy cluster. |
| One line at a time | Derived: 500 lines/s at a 2 ms commit. |
| Each line names the preceding one in flight as `after` | Chosen. Measured once on a loaded `dev` cluster: 400,000 lines with random IDs in 4.2 s, all in order. |

A line with another `after`, or with an ID that is still in flight, drains the window first.

`after` alone held the successors of a refused line until their deadline (measured: 4.6 s), and let lines overtake across a
duplicate. Lines therefore also carry a sequence number; see [append-chains.md](append-chains.md).

## When to answer

Streaming results deadlocks a client that reads only after it has written, once the socket buffers fill. Buffering them as
JSON takes about 50 bytes a line. They are buffered in binary, at most 12 bytes a receipt, with equal neighbours as one run, up to
16 MiB (derived: 1.39 million lines). Later lines get one identical refusal, which takes no memory. The cost is that a client
sees no result before its body ends.

## Parsing

`encoding/json` turns invalid UTF-8 and lone surrogates into U+FFFD, so two different request IDs would become one. It also
accepts repeated fields and ignores the case of names. The mirror of `encoding/json/v2` rejects all of these.
