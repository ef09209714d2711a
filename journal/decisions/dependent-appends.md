# An append whose predecessor failed

Two workers uploaded a settlement under one request ID with different data, each followed by a payout whose `after` named it. The second
worker's settlement got `request_id_conflict`, and its payout was stored: the leader checks only that the ID is in the log. An invalid or
oversized line had the same effect whenever its ID was already stored, and so had a conflict whose reply was lost.

| Option | Verdict |
|---|---|
| The predecessor's content hash travels with `after` | Not built. It needs a new field on three protocols and in the relay's MAC, and protects nothing until the leader is upgraded. An invalid line has no hash, and a Kafka gateway does not know the hash of a batch from another connection, so the sender needs its own record of failures anyway. |
| A line with `after` waits for its predecessor's result | Not built. One commit for each line. |
| A line that the next one names ends its [chain](append-chains.md) on a conflict, and the upload records its failed IDs | Chosen. `skips conflict` was already a field of each link, so leaders, relays and the commit path are unchanged. |

The hash was the first guess. Reading the senders showed that the Go client's producer, `quorlog append` and Kafka already end their chains
on a conflict. Only uploads skipped conflicts, and they did so for every line. Kafka had one gap: a resend starts a new chain, in which
the successor of a rejected batch found the ID of the abandoned records. The connection now remembers that sequence. A producer that
sends only the successor, on a new connection, is still accepted, because that equals a valid continuation of the stored batch.

- The upload must know whether a line has a dependent before it sends the line. It looks at the next line if that has arrived, and otherwise
  guesses yes once any line had an `after`. A wrong guess costs a commit or a resend, and changes no result.
- The ID of an invalid line is found by a search for the field, not by parsing. A line over 8 MiB keeps its last 4 KiB for that, since
  encoders that sort keys put `request_id` after `events`.
- A dependent line is refused even if it is itself a duplicate. Otherwise its own dependents would be stored after the conflict.
- Each conflict that ends a chain makes the upload resend the lines behind it. With the whole window resent, 1,000 conflicting pairs took
  500,825 copies. Resending at most twice as many lines as were completed since the last resend, and at least 8, takes 8,964.

Seconds for one upload, through gateways of v0.1.0 and of this change, to five voters of v0.1.0. Three alternating runs on a shared machine,
including the client's JSON work:

| Upload | v0.1.0 | This change |
|---|---|---|
| 50,000 lines, each after the preceding one | 0.58 to 0.68 | 0.59 to 0.70 |
| 25,000 pairs | 0.61 to 0.69 | 0.63 to 0.68 |
| 50,000 conflicts without `after` | 0.83 to 1.01 | 0.92 to 1.00 |
| 1,000 pairs whose first line conflicts | 0.03 to 0.04, with the dependents wrongly stored | 0.32 to 0.40 |

A new leader does not know that a chain has ended, so lines that reach it behind a conflict wait for their deadline before they are resent or refused.
