# The successor of an acknowledged append

**Problem.** An ordered producer names its previous append in `after`, however long ago that was acknowledged. The leader may then be unable to find it: a trim has freed the ID,
or only a [summary](archived-index.md) has it and the archive is down. Two special cases covered those. A member dropped `after` on a log that it knew to be trimmed, which it learned
up to 3 s late (hang-1286). The leader accepted a summary's match beside the sender's statement, although the design says that a match proves nothing.

| Option | Verdict |
|---|---|
| The statement counts unless the index refutes it | A match and a miss still give different answers, so the match still decides. |
| The statement counts on a log with a trim or an archived index | Two modes, and members still learn of the change late. |
| **The statement always counts** | Chosen. The leader already trusts `settled count` for the chain's order, and by P1 an acknowledged append is in the log. |

The leader now looks nothing up when the chain's position states that the previous append has committed, and both special cases are gone.

Our first version had the member omit `after`. That field has a second meaning: a Kafka batch without it claims no sequences. [wrong-61](../bugs/wrong-61-wrong-62-leader-refuses-overlaps.md) therefore returned,
and its case stored a record twice in 10 of 10 runs. The earlier rule had the same fault on a trimmed log. 74bbe388 made such a batch name its producer's epoch instead.
That was correct, but needed a rule for each interface and feature level, so the one rule moved to the leader.

**Cost.** `after` no longer notices that at least three voters went back to old disks under a producer whose connection to its gateway lasted. P1 does not cover that.
A Go client still compares its last append with the log on each new connection, and a restored or forked cluster has another ID.
That comparison is the one remaining use of a summary's match: during an outage it only fails to refute the client's own receipt, and orders no append.

## The Kafka producer that reconnects (hang-1285)

The rule about summaries and "an outage of the archive fails only reads of archived events, and repeats of their IDs" seemed to conflict for it.
Its first batch on a new connection has the sequence N. Kafka's protocol does not say whether N-1 was acknowledged, because five batches may have been in flight. Take two logs:

1. The batch that ends at N-1 was stored a week ago, and only a summary has its ID.
2. That batch is still on its way through another gateway, and the summary matches its ID by chance.

During an outage the leader sees the same in both. Storing N breaks the order in the second, and waiting stops a new append in the first. At first we waited.

- `UNKNOWN_PRODUCER_ID` would make most clients continue in a new epoch, but in the second log it fails or reorders a batch that only had to wait.
- An exact table of every producer's last sequence would decide it, and grows with every producer that has ever connected. It is not built.
- **The client can tell the two logs apart.** It retries a batch only once all earlier ones are answered, which the rule for a trimmed predecessor already uses. Chosen.

The leader refuses N with a retriable error once the read of its predecessor has failed, or N has expired while it waited for that read. The gateway lets the retry on the same connection name no predecessor,
and first closes all earlier sequences in the producer's entry. In the second log, no retry of N comes before N-1 is answered, so the summary's match decides nothing.
Accepting the retry after any refusal would have been simpler, but an overload would then hide a predecessor that a restore has lost.

kafkajs builds its retries anew, so it still waits for the archive, as do clients that cannot be told from it.
