# One admission queue

The commit "Replace overload control by one admission queue" has the first version, which "Remove the admission queue" reverted because it had not run at peak load.
"Replace overload control by one admission queue again" restored it, and the [second version](#the-second-version) is in the product. [overload.md](overload.md) has its predecessors.

## The problem

Overload control had nine adaptive mechanisms, and none distinguished clients.

| Mechanism | Package | In the new design |
|---|---|---|
| The leader's detector of a growing queue | `overload` | A mark on replies, from the delay and the queue's length |
| A window of 500 ms of replies, for a member's own link | `overload` | 4 MiB in flight count as a mark |
| A window in proportion to the member's load | `overload` | The same rule in bytes, without rate meters |
| Paced writes to an overloaded leader | `overload` | The queue is served every 50 ms |
| Priority for retries | `forward` | A retry may wait longer |
| The count of overtaken copies | `forward` | A stage of the queue |
| Refusal of appends that waited in sockets | `nativeapi` | Kept, after a [measurement](#the-three-mechanisms-that-stay) |
| An allowance of 500 late appends a second | `nativeapi` | The same |
| The probe of CPU saturation | `budget` | The same |

## The first version

One pure queue, inside the forwarder that the server and the simulator share. A full window only delays an append, and a refused append was never sent. The wire format is unchanged.

- A client has at most 2 MiB in front of other clients' appends, and at most half of the member's memory for appends.
- Without congestion, a member sends what arrived within 100 ms and two round trips of its oldest unanswered append. The backlog of a pause so reaches the leader oldest first.
- With congestion, the rule of FAST TCP also bounds the bytes in flight.
- A wait of 500 ms during congestion is an overload, unless an earlier stall explains it. Appends are then refused after 100 ms for each attempt, up to 800 ms.

### Drafts

`quorlog-chaos run --gateways 300 overload-leader` on 8 cores. These are single runs, not alternated, of drafts that precede the commit and were not kept.
The machine was saturated: the generator's p99 send delay was 0.5 to 1.6 s. They show no gain reliably.

| Design | Best goodput, thousands a second | Goodput at twice that (target 90%) | Worst gateway's share (50%) | Refusal p99, ms (1,000) |
|---|---|---|---|---|
| The old mechanisms | 103, 88 | 85, 96% | 85, 82% | 507, 534 |
| 1. A span of arrival time, also during congestion | 81 | 95% | 44% | 1,316 |
| 2. Bytes in flight during congestion | 49 | 100% | 58% | 1,388 |
| 3. And an overload from 500 ms of waiting, not 800 | 93 | 100% | 67% | 1,052 |
| 4. And marks on all replies, and writes every 50 ms | 134 | 88% | 84% | 1,011 |

With three gateways on one CPU, design 4 had 79% of 153,000/s, and the old mechanisms 93% of 99,000/s.
In the model of 600 members, the committed design drains a 900 ms pause at the leader's full rate, and no append waits over 1 s.

### What failed

- A span of arrival time needs no rate, but oscillated once refusals left gaps in it. At ten times the capacity, the model's latency reached 2.4 s. With bytes in flight it stayed at 0.6 s.
- Excusing every delay below 1.5 commits, as a slow disk, hid a queue on the leader's link. Only a step in the commit's duration is excused now.
- A change of the route sent queued appends too. The simulator showed it as a needless bypass of a relay, for which we first blamed the timing of pings, and then of hedges.

### Storms and saturated gateways at that time

- Saturated gateways still starve. With 300 on one CPU, the worst had no append acknowledged, at a goodput of 46% with the old mechanisms and 35% with design 1.
  In design 1's profile, Go's sysmon threads took 35% of that CPU and gossip 27%, neither of which admission controls.
- `quorlog-chaos run --peak --secure reconnect-storm` collapsed with the old mechanisms: 891,113 failed appends, a backlog of 11.4 s, 915 false deaths and no election.
  That is one run under `perf record -a`, whose median latency was about 100 ms before the storm, and in which the voters' syncs passed through the generator's process.
  Page faults took 15% of the gateways' CPUs, sysmon 13%, gossip 13% and handshakes 11%.
- A storm with TLS on 8 cores (`--gateways 100 --followers 4 --rate 12000`) failed 107 appends with the old mechanisms and none with design 2, in one run each. Only two attempts were refused, so admission probably decided neither.

## The second version

Unless stated, these are single runs on one 32-core machine whose host withheld CPU time at times. Only the flood's figures come from alternating runs on an otherwise idle machine.

| Problem of the first version | Change | Result |
|---|---|---|
| In `overload-leader --peak`, the worst gateway got 32% of the mean share. Each member took its last unmarked latency as the base, and we inferred that these differ by up to 150 ms. | The base is the minimum of the last 0.5 to 1 s | No gain: 16%, for [another reason](#the-worst-gateways-share) |
| One late reply marked all, also that of a held append or a short stall | As in CoDel, marks start only when no append was stored in time for 100 ms | In the simulator, the worst wait with late voters fell from 543 to 479 ms |
| The first reply after a pause measured the pause, and shrank the window to about one append (derived) | It lowers no window, and the stall's backlog counts as base latency while it drains | See [a pause](#a-pause-of-900-ms) |
| A flood's appends counted as its member's load, and queued in front of other clients' | A client beyond its window gets only what the others leave | See [floods](#floods) |
| A commit duration that rose in small steps counted as a queue | Up to 100 ms of it is always excused | The model marks no reply up to 200 ms, and did before |

The first four are one commit, "Serve floods last, and mark only a standing queue", and were not measured one by one.

### Equally late voters

On separate machines, the old mechanisms once failed 1,391 appends while all voters sent 50 ms late. A constant delay caused no retry in the simulator, but one with jitter and short stalls did:
`go test ./internal/testing/sim -run TestExperiments -v -faults all-voters-late-and-noisy -seeds 8 -rate 40000 -warm-up 1s -duration 6s`. Cells are the median and the maximum over the seeds.

| Design | Retries for 240,000 appends | Worst wait, ms |
|---|---|---|
| The old mechanisms | 144,592; 206,739 | 951; 1,334 |
| The first version | 0; 0 | 477; 543 |
| The second | 0; 0 | 463; 479 |

On 21 machines, the second version without its last change failed no append, but carried only 60% of the load for the first 5 s, with a worst wait of 5 s. The model drains such a step in 0.8 s.
It did show the marks after a gradual rise, which that last change removes, but a second run still had 60% to 70% for 11 s, and 331 failed appends.
Those kernels use BBR, whose congestion windows stayed at 12 to 22 packets until its minimum round trip expired after 10 s.

### A pause of 900 ms

`quorlog-chaos run --peak --secure --heal-without-load leader-pauses-once`. The targets are +900 ms and 70,000 appends over 100 ms.

| Design | Added wait, ms | Appends over 100 ms | The control's worst wait, ms |
|---|---|---|---|
| The old mechanisms | 1,414 | 117,000 | 45 |
| The second version, three runs as it changed | 1,164; 1,471; 989 | 86,000; 153,000; 104,000 | 48; 130; 62 |

Both targets are missed, and the runs differ too much to show a gain.

In the first of the new runs, the backlog drained at 180,000 to 220,000 a second, and the median wait fell steadily from 876 ms for the oldest appends. The worst 1% of each age waited about 300 ms longer than its median, which we did not trace.
The count needs [350,000 a second](slow-relays.md#the-backlog-of-a-pause), more than 600 gateways carry on this machine. On 21 machines, the worst wait was 1,032 ms, and 78,739 appends waited over 100 ms.
Two earlier runs, with +1,338 and +2,752 ms, had a generator that already fell behind before the pause.

### An overloaded leader, with retries

600 gateways offered a leader on one CPU 125,000 appends a second for 7 s, from 9,000 producers.

| Design | Acknowledged a second | Failed appends | Refusals | p99, s |
|---|---|---|---|---|
| The old mechanisms | 67,000 | 47 | 2,485,000 | 8.1 |
| **The second version** | 94,000 | 0 | 1,203,000 | 2.9 |

The speed of one core [varies by 30%](overload.md#one-run-with-86) there, so the rates prove no gain. A variant with half the wait for each retry, and at most 3 for offered / answered, had 82,000 and a p99 of 5.3 s, and was dropped.

`overload-burst --peak` passed twice with no failed append, the second time with the final code. An earlier run had failed 70,000 when our time limit ended it. Its best step, 97,000 a second, set the burst's rate, while the leader then
committed only 22,000 to 80,000, with attempts that reached their timeout. The excused latency of the next section may have caused that, but the run has no trace.

### The worst gateway's share

It was 16% after the changes above, against 86% to 90% with the old mechanisms. We had blamed the base latency, but the model showed two other faults.

- The busiest producer fills its window once, at the overload's onset. Its later appends then queue behind the blocked ones, so it never left that state, and kept 1.4% of its appends. It is now unblocked once all its appends fit the window.
- A stall excused its whole length as latency for eight times as long. A stall during an overload so kept the leader's queue near the timeout of 2 s, and 7% of the members refused nothing. At most 500 ms are now excused.
  With 200 ms, the simulator's small overload alternated between marks and none, and refused nothing for 3 s.

The model's client then gets its half. A real run with 200 ms had a share of 48%, a goodput of 94% and a refusal p99 of 612 ms, and one of the final code 55%, 89% and 548 ms.
We have not found why the share is still below that of the old mechanisms.

The same work showed that rare refusals sustained each other for 4 s after the floods below had settled, because each prolonged the overload by 2 s. With 1 s that tail is gone.

### Floods

In the model, 64 clients offer five times the leader's capacity and claim the highest priority. Other clients use 35% of it, and never retry. Once settled, none of their appends is refused, the leader is
fully used, and the latency is under 160 ms. The onset still refuses about 32,000 of them, because the floods fill 64 windows before the first mark.

We had planned max-min fairness among all clients, with a window of a few appends for each during an overload. But the busiest ordinary producer of the peak load has 100 times the mean rate,
and about 430 KB outstanding at twice the capacity (derived). Such a window would leave its gateway about a tenth of the mean share, so only clients beyond 2 MiB yield.
On 21 machines, 768 connections that offered 1,000,000 a second together stayed below that. The Go clients beside them failed no append, against 1,236 to 21,143 before, but got 25% to 70% of their load through.

Beside one flood, nothing is overloaded, and the others' p99 is the time that the flood's window takes. "Switch the sender's window and the shedding mechanisms by environment" compared sizes on 8 cores:

| Window | p99 beside a Go producer, ms; its events a second | Beside a Kafka producer | Beside appends of 4 MB |
|---|---|---|---|
| **2 MiB** | 28; 153,000 | 28; 341,000 | 37; 275,000 |
| 512 KiB | 14; 97,000 | 17; 181,000 | 35; 292,000 |
| 128 KiB | 128, in a run whose control had 51; 36,000 | 16; 181,000 | Cut off |

[Repeated runs](../measurements/released-versions.md#beside-a-flood) give 128 KiB a ratio of 1.8 for a third of the rate. No window meets the target of 1.5, and a small one also limits a lone producer and every longer path.
So 2 MiB stays, and `--client-window` sets another. No window helps against one large append, which occupies the sequential log for about 30 ms: a p99 would hide that only at one such append in 3 s (derived).

Resends of old request IDs fell to about a fifth or less with this version, because duplicates gave the windows no sample. A client with four duplicates in a row now counts as held.

### Peak load

`scripts/bench-cluster 30 600 --rate 70000 --duration 6s` with TLS, alternating. The second version had a p99 of 34 and 35 ms, and the old mechanisms 53 and 81 ms.
On another machine, the first version had 28, 2,305 and 748 ms, while the host withheld 23, 403 and 686 CPU-seconds. The old mechanisms had 314 ms, 93,342 failed appends, and 35 ms, with 184, 441 and 17.
So the queue shows no cost.

## The three mechanisms that stay

"Switch the sender's window and the shedding mechanisms by environment" removed each in turn. Four runs shared the machine, with 8 cores each.

| Removed | `overload-gateways`, two runs: goodput, % | Refusal p99, s | Attempts with no definite answer | Needless refusals |
|---|---|---|---|---|
| None | 43, 86 | 0.9, 0.7 | 0, 0 | 0 and 0 in the two runs below |
| The refusal of appends that waited in sockets | 55, 44 | **2.2, 2.3** | **164,696, 216,519** | |
| The probe of CPU saturation | 93, 59 | 0.7, 0.8 | 0, 0 | **381**, and a p99 of 602 ms against 305, in `--rate 20000 producers-on-slow-links` |
| The allowance of 500 late appends | 78, 43 | 0.8, **1.7** | 0, **81,715** | **231** in `--secure --rate 12000 --gateways 10 reconnect-storm` |

The goodput is too noisy to compare, and misses its target of 90% in both controls. The refusal is clearly needed: the queue cannot see what the member has not read. The other two each prevent refusals
of a member that is not overloaded, in one run each. The allowance has the weakest case, since no append failed without it.

## What remains

- Refusals of an overloaded leader take about 0.6 s at p99, and took 11 ms. The worst gateway's share is near its target of 50%, and was 86% or more.
- A relay does not pass marks on, and cannot tell apart the unchained appends of another gateway's clients. A member with over 4 MB a second uses no relay.
- The leader's own clients bypass the queue.
