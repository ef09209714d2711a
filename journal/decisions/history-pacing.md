# Pacing history without a configured rate

## Problem

Catch-up and replay share links and disks with commits. Unpaced TCP fills the queue of the
narrowest link, and every acknowledgement and heartbeat waits in it. A configured rate is wrong
on every network but one.

## Design

History moves in request and reply pairs of about 256 KiB. Each member has two byte windows
(`feedplan.Pacer`), for what it sends and for what it receives. A window shrinks on either signal:

- **Queueing delay.** A small frame precedes each reply, so it waits behind the other replies.
  Its round trip, less the lowest seen for that peer, is the delay that other traffic meets. The
  target is 1.5 ms. This signal never takes the window below one reply.
- **Commit latency.** A batch's header has the leader's commit index, so the age of the oldest
  uncommitted batch is the difference of two of the leader's timestamps. Every member with a tail
  can compute it. It is compared with its value while history is idle or at its lowest rate. This
  signal covers disks and CPUs, and can slow transfers to a duty cycle of about one eighth.

## Measurements

All members in one process, in a network namespace whose loopback has
`tbf rate 2400mbit burst 128k latency 200ms` (300 MB/s), with stores in memory and 18 KB batches.
A UDP packet every millisecond measured the one-way delay. Ranges cover four runs of 5 s on a
machine that other work was loading, so they are rough. There was no commit traffic: the commit
latency signal has been tested only in virtual time.

| Traffic | MB/s | UDP p50, ms | UDP p99, ms | Read from the leader's store |
|---|---|---|---|---|
| One catch-up, urgent (unpaced) | 291-294 | 22.8-23.6 | 42-44 | 0 |
| One catch-up, paced | 272-285 | 1.0 | 3.2-3.8 | 0 |
| 30 followers replaying, paced | 259-285 | 1.2 | 4.3-6.0 | 0 |

With no cap, one `Tail` on a follower read through from four voters' memory at 3.6 GB/s
(`BenchmarkReplayThroughFollower`, one run; no disk and no client connection).

## Options rejected by reasoning, not measured

| Option | Why not |
|---|---|
| The whole reply's latency as the delay signal | It includes serialization: 256 KiB at 80 MB/s is 3.3 ms with an empty queue, so the window would collapse. |
| A window at the receiver only | Thirty receivers with one reply each put 2 MB in each of four sources' queues, 6.5 ms at 300 MB/s. |
| Commit latency as arrival time minus the batch's timestamp | The offset between two clocks makes a ratio to the baseline meaningless. |
| A baseline that always adapts | It absorbs the delay that history causes, a little more in each period. |
| A timeout that abandons a silent source | A short one never completes on a slow link. The next source is asked after 200 ms, and the first request stays open. |
| Ending catch-up at exactly a source's tip | At 2,000 batches/s every reply reports a newer tip. It ends after a pass shorter than 100 ms. |

## A wrong guess

The first version compared a reply with the checksums in memory only after the source had been
recorded as healthy. A test with a forked source under the same cluster ID showed that the same
source was then chosen on every retry. The comparison is now part of the attempt.

Such a fork needs a false attestation. It is detected when the source's tip or the reply's last
batch is in the receiver's memory, or when consecutive replies do not chain. A single page of old
history from a forked source is not detected; that would need the chain up to a confirmed tip.

## A catch-up that never ended

The first runs with 635 real members at 70,000 appends/s, with the voters' links capped on the loopback interface, showed that the pacer could hold a
copy below the log's growth of 42 MB/s. Single runs, 1 GB behind:

| Pacer | Copy rate | Result |
|---|---|---|
| As first written | about 42 MB/s | Not caught up after 83 s. Between 1% and 75% of replies in each second said that commits were slow, and the window fell to its minimum every few seconds. With 4 GB on a quieter run it had reached 97 MB/s. |
| Latency samples clamped to twice the baseline, one decrease in 100 ms, and slow commits ignored while starved | 42 MB/s | Not caught up after 43 s. Scheduling delay on the busy CPUs looked like a standing queue. |
| The same with 10 ms of queueing delay allowed while starved | 83 MB/s | 29 s. The window swung between 50 KiB and 23 MiB. |
| The clamp and the decrease interval, and a window of at least 1.5 MiB while starved | 82 MB/s | 30 s. Kept, because it is one rule and bounds the queue. |

A catch-up is starved while it has copied less than twice what the log has grown. Both variants that finished had a p99 of 3.5 times that before the
fault. We accept that: a voter that never catches up leaves the cluster one failure closer to an outage for ever.

The first guess for the remaining limit was the shared disk, but its requests took about 1 ms throughout. The limit is CPU: capping any address sends all
loopback packets through one queueing discipline, on a machine that peak load already keeps 75% busy. Spreading that work with receive packet steering made it
worse. At 35,000 appends/s the same code copied at 118 MB/s through a 142 MB/s link.

The scenario first reported 494% of the spare rate. It took the disk's rate from building the history and subtracted five voters' writes, which left almost nothing.
It now measures what one more synchronous writer gets beside the live load.

## Jitter is not a queue

On separate machines a catch-up used 4% to 37% of the spare rate. The link model reproduces that with 6 ms of mean jitter on a 3 ms path, because
delay was measured against the lowest round trip ever seen:

| Base round trip; target delay | Utilization | Queue, p99 |
|---|---|---|
| Minimum; 1.5 ms | 0.19 | 2.0 ms |
| Typical; 1.5 ms | 0.52 | 8.6 ms |
| Typical; the measured jitter | 0.91 | 12.9 ms |
| Typical; three quarters of the jitter (kept) | 0.72 | 10.2 ms |

The whole jitter as the target lengthened the queue beyond 5 ms on a path with only 2 ms of jitter.

## Catch-up and replay at peak load

The 17% and 3.5 times above were the harness: see `failure-scenarios.md`. With cheap caps, one catch-up of 3 GB still had not ended
after 130 s. Its cause was not established, and it did not recur after the changes below.

"Small" is an 8-core machine with 13 members at 15,000 appends/s, whose links are capped at 25 MB/s. "Peak" has 635 members on 32 cores,
and caps of 98 MB/s. Each figure is one run, and the rows are cumulative. A run without any fault had a p99 ratio of 1.33.

| Catch-up | Setting | Share of the spare link | p99 ratio | Longest gap, ms |
|---|---|---|---|---|
| The receiver keeps ten requests open, and sources yield at 135% of the baseline | Small | 88%, 81% | 4.4, 3.3 | 199, 218 |
| The leader waits until the voter is within 512 KiB | Small | 87%, 91% | 1.23, 0.93 | 36, 97 |
| The same | Peak | 57% | 3.5 | 53 |
| A source never pauses a catch-up | Peak | 89%, 88% | 1.39, 1.68 | 41, 45 |

- **The worst delay came after the copy.** The leader took a voter back as soon as it was within 16 MiB, and sent those at once through
  its own link. `from_leader_percent` did not show this, because it counts only pulled bytes.
- **Pausing bought nothing at peak.** Latency was highest in the seconds with the smallest windows: the pacer followed delays that it had
  not caused. Yielding at 115% or 120% lowered the share to 77% and 73% in the small setting, and did not lower the p99.
- The median latency still rises 1.8 to 1.9 times at peak. The five voters share eight CPUs that are over 80% busy, and the lagging one
  indexes 470,000 request IDs a second on them.

| Replay | Setting | MB/s stored | p99 ratio |
|---|---|---|---|
| Never yields | Small | 590 | 3.4 |
| Yields at 125% | Small | 163, 158 | 1.82, 1.47 |
| Yields at 105% | Small | 43, 111 | 2.01, 1.54 |
| Also starts with a small window, and keeps one request at a busy source | Small | 131, 155, 119 | 1.52, 1.26, 1.78 |
| Before these changes, uncompressed | Peak | 391 | 2.42 |
| After them | Peak | 242, 167 | 1.20, 1.05 |

The baseline used to adapt whenever the window was at its minimum. That happens exactly in latency spikes, so it only ever rose.
It now adapts after a whole second there.

## The slowest source set the rate

On [17 machines](../measurements/failover-on-separate-machines.md#a-repetition-on-17-machines) a catch-up used 61 to 69% of the spare link, after 79 to 87% on others. We could not run there again.

The receiver sent its requests to the three sources in rotation. Its window therefore came to wait at the slowest one, and the copy ran at three times that source's rate.
In a trace on one overloaded machine, all three served equal numbers of requests, one in 200 to 500 ms and the others in 20 to 50 ms. Sources do differ: single TCP streams between
separate machines [carried 33 to 239 MB/s](../measurements/latency-on-separate-machines.md#follower-lag-with-random-bytes), and one voter also feeds the followers of the lagging one.
A catch-up's request now goes to the source with the fewest open ones.

These shares of the spare link are derived, by `catchUpModel` with the production pacers and selector. It has a link of 112 MB/s, a round trip of 2.5 ms plus jitter, and paths that stop for 200 ms every 11 s.

| Sources, MB/s | Mean jitter, ms | Rotation | Fewest open (kept) | Rotation, commits always slow | Fewest open, commits always slow |
|---|---|---|---|---|---|
| 87, 87, 87 | 3 | 83% | 99% | 74% | 75% |
| 61, 87, 87 | 3 | 82% | 98% | 67% | 72% |
| 45, 87, 87 | 3 | 72% | 97% | 57% | 69% |
| 33, 87, 87 | 1 | 61% | 99% | 57% | 85% |
| 33, 87, 87 | 3 | 57% | 96% | 46% | 65% |
| 87, 87, 87 | 6 | 71% | 95% | 53% | 53% |

One slow path thus suffices for the difference between the two sets of machines, but we have no record of their paths during those runs. Slow commits with high jitter would suffice too,
and still miss 70%, because each source then has one reply in flight. A minimum of two gave at least 91% in the model. We rejected it: it doubles the queue on a voter's link exactly while commits are slow.

| Other candidate | Evidence against it |
|---|---|
| The pacer's ramp-up | The model's share is 84% after 1 s and after 220 s. |
| A change of the pacer | From `d868519` to `409fb69` a catch-up only lost the receiver's response to slow commits, which cannot lower its rate. |
| The fixed time to restart and rejoin | It would have to be about 13 s to fit both sizes. On one machine the copy began after 0.3 s, and the voter was ready within 0.5 s of its end. |

These are all the timed runs of `history-voter-catch-up`, on 32 cores, and each figure is one run. A patch that is not in the repository lowered one source's cap. The kernel lacked netem, so no delay was added.

| Rotation, then fewest open | Share of the spare link | Seconds | p99 ratio | p50 ratio | Control p99, ms |
|---|---|---|---|---|---|
| Peak with TLS, 1 GB, all links at 99 MB/s | 80%, 85% | 17, 16 | 1.21, 1.23 | 1.92, 1.72 | 52, 54 |
| 13 members at 30,000/s, 200 MB, links at 51 MB/s and one at 15 | 43%, 93% | 16, 7 | 1.58, 1.56 | 1.14, 1.50 | 29, 33 |
| Peak with TLS, 500 MB, links at about 100 MB/s and one at 45 | 16%, 46% | 49, 18 | 1.22, **2.42** | 1.82, 2.79 | 32, 39 |

The 2.42 is unexplained. The machine was short of CPU, with a control p99 of four times the usual, and latency stayed high after the copy. But part of it may be a real cost:
beside a slow voter, every commit waits for both fast ones, which rotation had left almost idle.

Replays stay in rotation. With the fewest open requests, two runs of `history-follower-replay --peak` gave 243 and 134 MB/s, which is no gain, and p99 ratios of 1.73 and 1.80.
The first also had [a receiver's credit](reader-convergence.md#a-host-without-spare-cpu). Their control p99 was 10 and 50 ms, and we ran no unchanged version beside them.

## A slow source still blocked the others

`history-slow-source` reproduces the 46%. A trace of every reply showed two causes.

1. **The slow source had almost no spare rate.** The lagging voter's two followers both move to the first other voter. Four copies of the feed need 51 MB/s,
   and its link had 45. It supplied 2 to 6 MB/s of history, and the followers' lag had a p99 of 0.5 to 0.9 s.
2. **It still got a third of the open requests.** They took 230 to 510 ms on average, and up to 1.1 s, against 30 to 60 ms at the others. Replies are installed in log order,
   and the 32 MiB of read-ahead last a third of a second, so the fast sources waited. The model lacked that bound, and had predicted 97%.

A request now goes to the source with the shortest backlog: its open requests times its measured time for one reply. An idle source always gets one, and so is measured again.

### Model

`catchUpModel` now has the read-ahead bound, the feed, and commits that wait for two of the three sources. The cells are the share of the spare link and the p99 ratio,
for sources with four, two and two copies of the feed. "Slow" forces the verdict that commits are slow, which real sources gave for most replies on the busy machine.

| Sources, MB/s | Round trip + mean jitter, ms | Fewest open | Shortest backlog (kept) | Also: slow commits leave two replies in flight | Or: always at least two |
|---|---|---|---|---|---|
| 45, 100, 100 | 0.2 + 0.5, slow | 26%, 1.12 | 100%, 1.22 | 100%, 1.29 | 100%, 1.22 |
| 45, 100, 100 | 2.5 + 1 | 71%, 1.30 | 94%, 1.32 | 94%, 1.32 | 100%, 1.22 |
| 45, 100, 100 | 2.5 + 1, slow | 24%, 1.11 | 73%, 1.16 | 89%, 1.22 | 100%, 1.22 |
| 45, 100, 100 | 2.5 + 3, slow | 25%, 1.29 | 53%, 1.32 | 85%, 1.35 | 96%, 1.35 |
| 45, 100, 100 | 2.5 + 6 | 83%, 1.50 | 84%, 1.58 | 84%, 1.58 | 87%, 1.52 |
| 100, 100, 100 | 2.5 + 3, slow | 76%, 1.04 | 76%, 1.04 | 95%, 1.07 | 100%, 1.06 |
| 100, 100, 100 | 2.5 + 6, slow | 54%, 1.02 | 55%, 1.03 | 86%, 1.05 | 96%, 1.05 |
| 60, 60, 60 | 0.2 + 0.5 | 59%, 2.17 | 66%, 2.17 | 66%, 2.17 | 67%, 2.60 |
| 60, 60, 60 | 2.5 + 1, slow | 53%, 1.31 | 62%, 1.33 | 63%, 1.79 | 67%, 1.96 |

Giving a very slow source no request, except one each second, gained nothing over the kept rule.

### Runs

These are all the timed runs, at 70,000 appends/s with 500 MB of history and tracing, on 32 cores. Two more runs on an overloaded machine were useless.

| Setting | Design | Share of the spare link | p99 ratio | Control p99, ms | Ratio of the median p99 of 100 ms |
|---|---|---|---|---|---|
| Slow source, 47 members | Fewest open | 47%, 51% | 1.09, 0.99 | 35, 35 | 1.27, 1.55 |
| | **Shortest backlog** | 90%, 90% | 1.73, 1.20 | 28, 40 | 1.36, 1.64 |
| | Also two replies while commits are slow | 90%, 91% | 1.08, 1.03 | 35, 35 | 1.88, 1.49 |
| Equal sources, 47 members | **Shortest backlog**, 300 MB | 90% | 0.81 | 42 | 1.34 |
| | Also two replies while commits are slow | 92% | 1.03 | 47 | 1.40 |
| Slow source, 635 members with TLS | Fewest open | 55% | 1.68 | 40 | 1.42 |
| | **Shortest backlog**, with 5 to 9% of CPU steal | 59% | 1.25 | 63 | 1.13 |
| | Also the lagging voter's followers move to other followers | 71% | 1.90 | 69 | 1.19 |

- **The p99 ratios decide nothing.** Latency has a spike of 50 to 240 ms about every 5 s, also with equal sources and before the copy. That is the time to fill a segment, but we did not trace it.
  In windows of 6 to 17 s, one spike sets the p99. The runs with 47 members also had a shortened setup, which put a spike just after the caps into the control window and so lowered their ratios.
- The last column ignores such spikes. By it and by the model, a slow source costs 0.1 to 0.3 more than equal ones, because each commit then waits for both fast sources.
  The 2.42 did not recur in nine runs. Its remainder was probably noise, which is not proven.
- In the run with 59%, the fast sources never lacked requests. Commits were slow, so each had mostly one reply in flight, and scheduling made a round trip last 3 to 7 ms.

### Not kept

- **Two replies in flight** would raise that case, but gained nothing in the real runs, and raise the modelled p99 wherever the sources' links are the limit.
- **Moving the lagging voter's followers to other followers** kept each voter at two copies, and the followers' lag at 51 ms instead of 607. It ranks the lower-named heads
  directly after a head's own voter. It also changes the feed after every failure of a voter, and can put four copies on one follower's link. One run does not justify that.
