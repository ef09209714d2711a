# Order of pipelined appends

With only `after`, C could overtake A in "A is new, B (after A) is already stored, C (after B) is new": C's predecessor is in
the log. Delaying A in front of a real sequencer shows it for both the producer and uploads.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| The leader keeps arrival order | One slow lookup delays every producer, and arrival order is lost on a retry. |
| A pending duplicate waits for its `after` and holds its successors | Misses the case in which a gateway or the inbox refuses B, or B takes another route. C alone cannot be told from a plain append after an old ID. |
| The sender looks up each ID first | A leader round trip for each append, and another writer can store B meanwhile. |
| Store a chain ID with each append | Exact and stateless, but 8 bytes an append and a new batch format. |
| A chain ID and a sequence on the wire, with state in the leader's memory | Chosen. Losing the state delays a chain and cannot reorder it. |

Three rules follow from keeping the state in memory:

- A duplicate is acknowledged only after the chain's earlier appends commit. An acknowledgement then proves a prefix, so one
  number tells a new leader where to continue. Acknowledged at once, it would leave a gap that nobody resends.
- Gateways raise that number on each copy. Otherwise every failover would hold the resent appends until their deadlines.
- A refusal is remembered for its chain, so successors are refused at once. A refusal at a forwarding voter is not seen by the
  leader, and its successors still wait until their deadlines.

A chained append costs one map lookup on the leader and two or three on the gateway (derived). Other appends cost none.

Measured once on a shared machine, with three voters and a gateway: 200,000 lines, every seventh a duplicate or a conflict, were
stored in order in 1.3 s, and in 1.4 s with the leader killed during the upload. An upload with a conflict, an invalid line and
a successor of each was answered in 7 ms.
