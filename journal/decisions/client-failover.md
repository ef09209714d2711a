# How the client decides to leave a server

These choices come from reasoning, and each has a test.

## Silence

This section is about when a connection is closed. [client-hedging](client-hedging.md) covers the much earlier move to another server.

| Option | Problem |
|---|---|
| Wait for the attempt's timeout | A paused gateway costs 5 s, and a long poll far more. |
| A ping with a fixed timeout | The ping queues behind data. Derived: a 4 MiB append never succeeds below 17 Mbit/s with a 2 s timeout. |
| Count any acknowledged byte as progress | A paused server's kernel keeps acknowledging a steady producer until its buffer is full. |
| Count received bytes, and acknowledged bytes up to the ping | Chosen. |

A ping's reply also proves that all earlier requests have arrived, so their timeouts start there. That detects a server
that answers pings and nothing else, without penalizing a slow upload.

`TestSlowLinkIsNotMistakenForSilence` failed in one of eight runs of the whole package under the race detector on two CPUs, and in none of 24 runs alone. We guessed at retransmission timeouts, or a stray connection from another test.
A trace showed the ping at byte 426,084 of a stream in which it lay at 4,194,404. The client had read the kernel's count of written bytes and then its own send queue, and a background write of 3.8 MB between the two reads was in neither.
The rest of the upload then counted as silence. The other order can only count a write twice, and each later check lowers that bound again.

## Outcomes at the deadline

Retrying until the deadline would often interrupt the last attempt, and turn a series of refusals into `unknown`. The
server is asked to answer 250 ms before the deadline, and no retry starts in the last 150 ms.

## Followers

The first version only ranked followers last for appends. Once every gateway had failed, they ranked first, and a follower's
`invalid_request` ended the append permanently. For appends they are now only a source of addresses.

## History

The cluster ID misses a cluster whose disks were all restored from old images. Checking that each page follows the
previous one fails for random reads, and where batches without events lie between pages. So each new read connection
fetches the highest batch that the client has seen, and compares its chained checksum. That costs one round trip a connection.

## Handshakes after an outage

An [audit](../bugs/audit.md#go-clients-starve-their-own-process-after-an-outage) found that a process with 1,500 clients did not recover from 10 s without a majority. Dialing took 86% of its CPU time.
Each `no_quorum` refusal opened a new connection, and a slow handshake started another every 250 ms. Sharing one CPU, they all approached the 4 s timeout together.

These runs had 1,500 clients with TLS on one CPU, at 4,000 appends a second, beside a soak on other CPUs. The first two rows alternated, and the third followed them.

| Cumulative change | Attempts of 1,500 stalled clients in 4 s | Failed appends in each run |
|---|---|---|
| None | 24,000 | 17,297, 9,711, 2,534 |
| The hedge delay doubles, and so does the time between moves for `no_quorum` | 7,500 | 3,085, 0, 8,686 |
| **At most 64 clients of a process hedge at once** | 1,756 | 0, 0, 0 |

A limit on all handshakes was not built: attempts at one silent server would hold every slot, and block those to healthy servers.
With the limit on hedges, a client that gets no slot still moves on at the timeout of its first attempt.
That is the cost: in a model, 1,500 clients of one process behind two silent servers need 4.25 s instead of 0.75. A review also found that the first version
did not rank a silent server last without a slot, so calls with short deadlines kept dialing it. That is fixed.

That limit was mutable state that all clients of a process shared, and it also queued the clients of an idle process. A limit for each client would bound nothing. Instead, a client yields the CPU once,
and hedges only when its attempt has lasted 16 times as long as that yield. 4,000 clients with TLS connected and appended at once on one CPU, in two alternating runs:

| Rule for a hedge | Dials | Failed appends | Seconds until all had returned |
|---|---|---|---|
| None | 11,995, 12,000 | 2,929, 3,872 | 8.1, 6.6 |
| At most 64 in a process | 5,670, 4,802 | 0, 0 | 4.1, 4.4 |
| **The process's own scheduling delay** | 4,175, 4,149 | 0, 0 | 4.3, 4.4 |

The cost is that a process whose goroutines wait for over 250 ms does not hedge before the timeout of 4 s. The old limit also happened to protect saturated servers from one process's hedges;
[client-hedging](client-hedging.md#comparisons-that-amplify-an-overload) has what does that now.
