# One admission queue: built, and not adopted

The commit "Replace overload control by one admission queue" has this design, and "Remove the admission queue" reverts it. It never ran at peak load,
in the fault scenarios or beside an abusive client, so the product keeps the mechanisms of [overload.md](overload.md).

## The problem

Overload control has nine adaptive mechanisms, and none distinguishes clients.

| Mechanism | Package | In the new design |
|---|---|---|
| The leader's detector of a growing queue | `overload` | A mark on replies, from the delay and the queue's length |
| A window of 500 ms of replies, for a member's own link | `overload` | 4 MiB in flight count as a mark |
| A window in proportion to the member's load | `overload` | The same rule in bytes, without rate meters |
| Paced writes to an overloaded leader | `overload` | The queue is served every 50 ms |
| Priority for retries | `forward` | A retry may wait longer |
| The count of overtaken copies | `forward` | A stage of the queue |
| Refusal of appends that waited in sockets | `nativeapi` | Unchanged, and not measured alone |
| An allowance of 500 late appends a second | `nativeapi` | The same |
| The probe of CPU saturation | `budget` | The same |

## The design

One pure queue, inside the forwarder that the server and the simulator share. A full window only delays an append, and a refused append was never sent. The wire format is unchanged.

- A client has at most 2 MiB in front of other clients' appends, and at most half of the member's memory for appends.
- Without congestion, a member sends what arrived within 100 ms and two round trips of its oldest unanswered append. The backlog of a pause so reaches the leader oldest first.
- With congestion, the rule of FAST TCP also bounds the bytes in flight.
- A wait of 500 ms during congestion is an overload, unless an earlier stall explains it. Appends are then refused after 100 ms for each attempt, up to 800 ms.

## Measurements

`quorlog-chaos run --gateways 300 overload-leader` on 8 cores. These are single runs, not alternated, of drafts that precede the commit and were not kept.
The machine was saturated: the generator's p99 send delay was 0.5 to 1.6 s. They show no gain reliably.

| Design | Best goodput, thousands a second | Goodput at twice that (target 90%) | Worst gateway's share (50%) | Refusal p99, ms (1,000) |
|---|---|---|---|---|
| The present mechanisms | 103, 88 | 85, 96% | 85, 82% | 507, 534 |
| 1. A span of arrival time, also during congestion | 81 | 95% | 44% | 1,316 |
| 2. Bytes in flight during congestion | 49 | 100% | 58% | 1,388 |
| 3. And an overload from 500 ms of waiting, not 800 | 93 | 100% | 67% | 1,052 |
| 4. And marks on all replies, and writes every 50 ms | 134 | 88% | 84% | 1,011 |

With three gateways on one CPU, design 4 had 79% of 153,000/s, and the present mechanisms 93% of 99,000/s.
In the model of 600 members, the committed design drains a 900 ms pause at the leader's full rate, and no append waits over 1 s.

## What failed

- A span of arrival time needs no rate, but oscillated once refusals left gaps in it. At ten times the capacity, the model's latency reached 2.4 s. With bytes in flight it stayed at 0.6 s.
- Excusing every delay below 1.5 commits, as a slow disk, hid a queue on the leader's link. Only a step in the commit's duration is excused now.
- A change of the route sent queued appends too. The simulator showed it as a needless bypass of a relay, for which we first blamed the timing of pings, and then of hedges.

## What remains

- Refusals come later than today, and slightly beyond their target.
- 2 MiB for a client is a guess. We did not measure others' p99 beside a flood, large appends or a slow sender.
- Saturated gateways still starve. With 300 on one CPU, the worst had no append acknowledged, at a goodput of 46% today and 35% with design 1.
  In design 1's profile, Go's sysmon threads took 35% of that CPU and gossip 27%, neither of which admission controls.
- `quorlog-chaos run --peak --secure reconnect-storm` collapsed with the present mechanisms: 891,113 failed appends, a backlog of 11.4 s, 915 false deaths and no election.
  That is one run under `perf record -a`, whose median latency was about 100 ms before the storm, and in which the voters' syncs passed through the generator's process.
  Page faults took 15% of the gateways' CPUs, sysmon 13%, gossip 13% and handshakes 11%.
- A storm with TLS on 8 cores (`--gateways 100 --followers 4 --rate 12000`) failed 107 appends today and none with design 2, in one run each. Only two attempts were refused, so admission probably decided neither.
