# Storms and overload

The windows and the detector of a saturated leader, and the priority of retries, have since been replaced by [one admission queue](admission.md).

"Idle machine" has 32 cores and no other job. The other figures are single runs beside other jobs, and only large ratios in them mean anything.

## A saturated leader

`quorlog-chaos run overload-leader` gives the leader one CPU. With three gateways it needed no change: 96% of 119,000/s, with refusals in 6 ms.
On 8 cores, the final design has 86% and 100% there. With `--peak` the first design collapsed. A gateway admitted 4,096 unanswered appends, and at 130 a second each, none of the 600 reached that.

Each figure is one `--peak` run on 32 cores. The runs of designs 3 and 5 that are marked * alternated on the idle machine.

| Design | Goodput, share of the best | Best, thousands a second | Refusal p99, ms | Worst gateway, share of the mean |
|---|---|---|---|---|
| 0. Only that window | 65% | 40 | 2,000 | 88% |
| 1. A gateway that sees latency grow limits its unanswered appends in proportion to its load | 99% | About 40 | 6 | |
| 2. Design 1, only for copies that outlast six reads of replies | 30% | | 2,000 | |
| 3. Design 1, only while the leader reports a wait of 200 ms or a saturated CPU | 94, 38, 44, 38%; 45, 89, 100%* | 72, 67, 70* | 1,972, 1,757, 9* | 54, 43, 67%* |
| 4. The leader alone decides, and the base latency cannot rise meanwhile | 100, 88% | 52, 78 | 4, 4 | 89, 89% |
| **5. Design 4, with paced writes** | 100, 96%; 98, 100, 100%* | 81, 81, 87* | 9, 11, 9* | 87, 88, 89%* |

Design 1 also refused when a gateway waited for its own CPU, where a refusal only adds a retry. With a longer memory of CPU saturation, it failed 225 appends of a storm.

### Where the appends waited

We had guessed that design 3 failed because the leader's report was missing. A temporary build logged, four times a second, each append's
wait before the leader read it and its wait afterwards. The report was on nearly every reply, even at a quarter of the capacity, so it carried no information.

| Time at 146,000/s | Before the read, mean (max) ms | After it, mean ms | Committed, thousands a second |
|---|---|---|---|
| 0.6 s | 100 (437) | 250 | 88 |
| 2.1 s | 201 (1,007) | 629 | 58 |
| 3.4 s | 624 (2,046) | 1,441 | 4 |
| 4.0 s | 662 (2,398) | 1,621 | 1, and the rest expired |

The gateways kept sending about 100,000/s throughout. Each had to infer the overload from its own few replies, and a reply that expired gave it no sample.
The window allowed up to 1.45 s (derived), because its base latency rose with the queue. The leader's throughput also falls to a third for a second around each
garbage collection, since its eight threads share one CPU. That pushed the queue past the timeout of 2 s. Reading and decoding then took half of the profile.

### The design

The leader sees all appends, so it decides. A pause, a failover and a slower disk also cause a queue, but one that stops growing within its own delay.
A queue that grows by a further quarter, and by 100 ms, is an overload. `leader-pauses` and `leader-killed` refused no append in one `--peak` run each.

The gateways keep a window and not an admitted share. A share that the leader computes acts one queueing delay late, whereas a window
slows down with the replies during a collection. We did not build the share. At twice the capacity the median latency is now 0.4 s, and was 1.2 s or more.

While the leader is overloaded, gateways write four times in each queueing delay, so that appends share its reads and writes. On the shared host, designs 4 and 5 committed
68,000/s and 70,000/s at about 150,000/s offered, which proves no gain of the pacing by itself. The same step lowered the window's largest overload factor from 6 to 4.

**The cost.** Refusals start earlier. A 2 s burst at 67,500/s lost 5% to 10% of its first attempts, where design 3 queued them all. If commits take over 225 ms
longer than before an overload, as on a disk that has become slow, refusals continue after the load has fallen (derived).

### One run with 86%

One of four `--peak` runs had a goodput of 86% of its best. Three more had 100, 100 and 96%, and our time limit cut off a fourth. A temporary patch sampled the leader's CPU.

| Suspected cause | Evidence |
|---|---|
| The cost of refusing | The gateways refuse, and the leader does not. In `perf record -C` at 1.5 and 2 times the capacity, the kernel had 33% and 29% of its CPU, zstd 28% and 31%, and the Go runtime 11% and 12%. |
| The generator, which may run on that CPU, or steal | Other processes had about 1%, and steal at most 4% in any half second. |
| Garbage collection | About two collections in 8 s, of 50 to 130 ms each |
| A lucky 2 s step as the denominator | The best 2 s step had 53,000 to 65,000/s. The best goodput was always that of an 8 s step, 69,000 to 72,000/s. |

The denominator is thus often an earlier 8 s step at a lower rate. So one cluster alternated two rates, for 8 s each:

| Offered | Thousands acknowledged a second, in order | Mean |
|---|---|---|
| 105,000/s | 66.6, 64.9, 58.9, 79.2 | 67.4 |
| 140,000/s | 60.0, 67.2, 72.3, 85.5 | 71.3 |

More refusals did not lower the goodput. But with the leader's CPU 98% busy throughout, equal steps differed by up to 30%, and one step had 88% of its predecessor.
The host withheld 0.5 to 1.1 of the machine's cores in the five slow steps, and under 0.1 in the three fast ones. We infer that other guests change the speed of the leader's core,
and that the 86% compared two such periods; that run's own samples do not exist. A small part is systematic: appends that are still queued at the end of a step do not count,
and the queue is about 0.15 s longer at the higher rate, which is 2% (derived). Neither the product nor the scenario changed.

## A gateway whose CPU is the limit

`quorlog-chaos run overload-gateways` puts three gateways on one CPU. At twice their capacity, requests waited in socket buffers,
where no deadline runs. Clients gave up after 2.5 s, and the gateways went on serving what they had sent.

A refusal must be cheap. If it costs the share r of an accepted append, goodput at twice the capacity is (1 - 2r) / (1 - r), so 90% needs r <= 1/11.
It therefore decodes only a frame's first fields. The hard part was to know whom to refuse.

| Signal | Goodput, share of the best | Refusal p99, ms | Attempts with no definite answer |
|---|---|---|---|
| Only the uplink's window | 81% | 2,202 | 183,188 |
| A byte through a pipe, to time the poller; and the time to read what `SIOCINQ` reported | 100% | 2,067 | 89,785 |
| The pipe; and the time since the socket was empty, with hysteresis | 82% | 2,022 | 81,920 |
| **The client's send time** (idle machine) | 100% of 94,000/s | 379 | 0 |

The third is the commit "Refuse appends that wait too long for a member's CPU". It rested on two wrong guesses:

- That the Go scheduler is roughly first in, first out. The byte mostly crossed the pipe in under 60 ms while some connections waited for 2 s.
- That a backlog is visible to the receiver. `ss` showed over 1 MB unsent at a client, in a retransmission backoff.

An append now carries a reading of the client's monotonic clock. Its delay is its transit time minus the connection's recent minimum. It is refused after 100 ms,
but only on local evidence too, since a slow link gives the same delay: goroutines keep waiting 20 ms for a CPU, or, for a lone flooding client, one read
holds 64 frames that have used half their timeout. A `Producer` sends no time, because its window bounds its backlog. HTTP has one request in flight on a connection, and is not shed.

### Cheaper refusals

On a machine with 8 cores, three gateways reached higher rates, and then missed: a refusal cost 3 µs, and an accepted append 7 (derived from two rates). Each refusal started its own flush.
The evidence of saturation, the runtime's scheduling latencies, also omitted the wait in the kernel's run queue. A timer and a yield now measure both.

| Gateways on one CPU | Design | Goodput, share of the best | Best, thousands a second | Refusal p99, ms |
|---|---|---|---|---|
| 3 | Before | 45, 44% | 127, 149 | 612, 625 |
| 3 | The timer | 91, 76% | 87, 113 | 396, 510 |
| 3 | **The timer, and one write for the refusals of a read** | 100, 100, 98, 75% | 124, 120, 102, 135 | 432, 475, 348, 634 |
| 30 | Before | 87, 70% | 63, 94 | 1,727, 1,404 |
| 30 | The timer | 83, 97% | 89, 83 | 1,789, 1,722 |
| 30 | **Both** | 92, 88% | 66, 71 | 1,731, 1,835 |

The first version of the shared write hung connections: their loop waited for a reply queue that nothing had flushed.

The Go client retried `overloaded` through one gateway until its deadline. It now moves after 2 s. The scenario does not retry, so no figure here shows that.

### A miss: 600 gateways on two CPUs

With `--peak` on the idle machine, goodput was 72% of 49,000/s and 99% of 21,000/s; a third run was cut off while it still rose, at 49,000/s. Refusals took 2.5 s,
about half of the attempts had no definite answer, and the worst gateway got 0% and 7% of the mean share. There was no election or false death, and a gateway used 31 MB at most.

`perf record -C` and the kernel's scheduler statistics, on the 8-core machines before the two changes above, show why refusing cannot fix that:

| Use of the two CPUs | Share |
|---|---|
| Go's sysmon threads, which poll while their process waits in the run queue | 51% |
| Reading, decoding and forwarding appends | 15%, of which a refusal saves 8 points |
| Replies, gossip, timers and the Go scheduler | The rest |

- About 540 threads that run Go code were runnable at once. The median gateway got 2.8 ms of CPU a second, half of it for sysmon, so any 3 ms of work outlasts the timeout.
- The busiest gateway has seven times the mean load. At 56,000/s, that share leaves it 2 µs an append (derived).

| Trial on those machines | Result |
|---|---|
| Producers of equal rates | The worst gateway got 0% and 16%. We had guessed that the uneven load alone starves it. |
| Refuse every append that is 300 ms late | 16,000/s of 30,000/s, refusals in 2.0 s, the worst gateway under 2% acknowledged |
| Always saturated, and 100 late appends a second instead of 500 | 53% and 86%, refusals in 2.3 s, the worst gateway under 1% |
| A nice value of 19 for sysmon | Sysmon fell to between 15% and 32%. Refusals took 1.9 s or more, and the worst gateway had 15% acknowledged at most. |
| That, and 32 MiB of heap ballast | No gain |
| `SCHED_BATCH` | 78%, 2.3 s, under 1% |
| Scheduler slices of 500 µs, on 32 cores | 88%, 2.5 s, 2.5% |
| Slices of 100 µs | The best goodput fell to 14,000/s, and the run was stopped after 85 s |

This bounds what a refusal at the gateway can gain, and is no proof for every design. Clients that limit their own rate, or gateways that sleep between rounds of reads, are untried.

### A client's clock

Send times are monotonic, so an offset or a step of the wall clock has no effect. A suspension, or drift on an idle connection, looked like a queue
for up to a minute. The minimum transit time is now forgotten after an idle window, and when a lone late frame reaches an unsaturated member.

## Reconnect storm

`quorlog-chaos run reconnect-storm --peak`, one run on the idle machine: 100,000 connections were open after 2.9 s, with no election and no failed append,
and the backlog was gone 349 ms after the storm. During it, the median latency was about 100 ms, the p99 up to 1.6 s, and the p99 of follower lag 9.3 s.
A steady 210,000/s on 9,000 connections had a p99 of 178 ms and a lag of 65 ms. We have not found why the storm's lag is so much longer.

In a run that used about all 32 CPUs, the generators sent up to 5 s late, so the lag probably includes the readers' own wait for a CPU.
We guessed that the readers missed their shared digest cache, but that run had one 32 times as large.

With the timer as evidence of saturation, one storm had 177,000 refused attempts and none unknown, against 68,000 and 735 without it. Neither failed an append.
With `--secure`, one storm failed 2,491 appends of a generator that sent 5 s late, last refused by the uplink's window, and the next, stopped before its record was checked, failed none. See [tls-storm.md](tls-storm.md).

### The gateway's cost

At peak load a gateway spends 136 µs on an append. The profile is flat, because each wake-up finds the caches cold. All reads, those that return EAGAIN included,
are 7%, and timers under 2%, so we left both alone. Writes are 25%. As the CPUs fill, a wake-up serves several appends, and the cost falls to 62 µs at 210,000/s.

Those appends did not share a write to the leader, as we had assumed: a new goroutine runs before the other runnable ones, so the background flush ran after every connection.
With 92 gateways on two CPUs at 32,000/s:

| Flush | Writes a second | p99 ms | Three overloaded gateways, goodput |
|---|---|---|---|
| On a new goroutine | 61,000, 62,000 | 514, 349 | 101,000, 85,000 |
| After a yield | 44,000 | 366 | 66,000 |
| **After a yield, or at once from 16 KiB** | 45,000 | 274 | 93,000 |
| On a new goroutine, with `SCHED_BATCH` | 61,000 | 467 | |

### CPU pinning

Single 5 s runs on the idle machine. The first row stays the default: more CPUs for the gateways starve the clients, and fewer cannot carry the storm (derived).

| CPUs of voters, followers, gateways; left for clients | p99 at 70,000/s, ms | At 210,000/s: acknowledged a second, p99 ms | Storm's backlog, ms |
|---|---|---|---|
| **8, 5, 13; 6** | 10.6 | 209,000, 178 | 349 |
| 6, 3, 18; 5 | 12.2 | 202,000, 422 | 4,884 (19 for gateways) |
| 6, 3, 23; 0 | 10.0 | 145,000, 2,262 | |
| 7, 4, 9; 12 | 9.5 | | |

The idle cluster takes 0.74 cores there, and 0.82 beside other jobs (`scripts/measure-cpu 30 600 10`).

## Stalled uploads

On a loaded machine, 500 stalled uploads once took 396 MiB of heap against a budget of 256. A refused upload kept its 128 KiB read buffer while its body was
discarded, and a long line grew by a quarter at a time, so each upload in progress left four times its size as garbage. The buffer is now released, and lines double.

## A refusal after an outage

`TestRestartOfEveryMemberKeepsTheLogAndItsRequestIDs` got 429 for its repeated append in two of ten runs under the race detector on 8 cores. We guessed that the outage's backlog
had overloaded the new leader, and made the test retry. That was wrong: the refusals were [needless](#an-overload-with-no-queue), and the retry is removed again.

## What the short queue costs in a storm

With the generators' threads restored, `reconnect-storm --peak` failed one of three runs, with 4 appends, and two of three with TLS, with 4,859 and 2,466. Each was refused
until the generator's timeout of 10 s. The generators share the voters' CPUs, so the leader really is overloaded. A refused append then loses its position: at about 22 attempts
that each fail half of the time, a few in a million never pass (derived). With TLS the generators also send up to 7 s late, which leaves few attempts.

| Trial | Storm with TLS: failed appends | `overload-leader`: goodput, worst gateway | Controller's model tests |
|---|---|---|---|
| A window of 600 ms of replies, not 100 | 0, with 373 refusals | 80%, 39% | Not run |
| 350 ms of replies and 300 ms of submissions | 0 | 100%, 62%; 100%, 72% | Five fail; 8.5 s of latency at ten times the capacity |
| No overload below a delay of 600 ms | 19, 26 | 100%, 84% | Two fail; 6.2 s at ten times |
| The frame carries a retry count, and old appends pass first ("Admit retried appends first in an overload") | 0, 134, 0 | Not run | Pass |

These are single runs on another machine than the first figures, with no control runs, so none shows a gain. Four storms without TLS passed with these variants and had under
300 refusals each, so they did not reach the case. The longer queues give up bounded latency, and the retry count would fix an unproven field in the released protocol. All four are removed.

## Retries in order of age

Real storms reach the refusals too rarely to compare designs, so we added retrying clients to the controller's model: 600 members, 210,000/s for 10 s, the generator's backoff and its timeout.
A tenth of the clients count no attempts, like those of HTTP and Kafka. Cells are failed appends of the clients that count, and of those that do not.

| Admission to a full window | Leader's capacity of 175,000/s | 160,000/s | 140,000/s | Longest wait in the leader at 175,000/s |
|---|---|---|---|---|
| None | 155; 10 | 10,383; 1,172 | 91,785; 10,176 | 0.7 s |
| By count, up to twice the window | 0; **4,673** | 0; **28,489** | 34; **75,548** | 1.1 s |
| And a random count for the others | 0; 0 | 4; 4 | 962; 465 | 1.2 s |
| **The same, up to 1.5 times** | 0; 0 | 23; 7 | 14,020; 1,238 | 1.1 s |
| Up to 1.25 times | 0; 0 | 515; 27 | 37,551; 2,159 | 1.0 s |

The earlier trial would thus have starved HTTP and Kafka producers. It also dropped the count at a relay, which is the member that refuses on separate machines.
Twice the window lets the wait pass an attempt's timeout of 2 s at 140,000/s, so the bound is 1.5. The product takes the missing count from its clock, because a random one for each append would leave gaps in a chain.

With real processes, 600 gateways offered a leader on one CPU 100,000/s for 8 s, with retries. Three runs of each build alternated on an idle machine, and none failed an append.
The new build also had the change below, which does not act on so long a queue.

| | p99, ms | Backlog gone after, ms |
|---|---|---|
| Before | 1,714, 909, 574 | 1,477, 1,193, 513 |
| After | 752, 463, 278 | 70, 74, 100 |

At 80,000/s there was no difference: 231 to 358 ms before, and 192 to 512 after.

## An overload with no queue

At a load average of 175 on 32 CPUs, `TestRotationOfEveryKeyUnderLoadFailsNoAppend` failed 110 appends at 400 a second, last refused as `overloaded`. That run left no trace, but traces of the restart test
above show the mechanism. Bursts of a few hundred appends counted as a growing queue, and any reply of over 100 ms then prolonged the overload, even with 8 appends queued. Each window shrank to its 16 copies.
In the model, a leader with a constant delay of 800 ms refused 83% of a load of 1% of its capacity. An overload now needs 2,048 queued appends to start or to continue, unless appends expire.
