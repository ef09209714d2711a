# One node for the server and the simulator

## Problem

The simulator had its own copy of the voter's drivers, and ran neither `failover`, `swim` nor overload control. It accused a killed
leader by decree. A leader that exited on ENOSPC was once in 24 real trials replaced after 1.1 s instead of 10 ms, and no number of
seeds could have found that. Policies for slow members could be compared only on a shared machine, whose noise exceeds their differences.

## The node

| Option | Verdict |
|---|---|
| One state machine for the replica and the sequencer | Sequencing would run under the mutex of the heartbeats. Rejected without a trial. |
| The monitor under its own mutex, as before | A heartbeat can then arrive between its verdict and the replica's suspicion, which one thread cannot simulate |
| **`Consensus` (replica and monitor) and `Sequencing`, each under its present lock** | Chosen. A `Control` is the only message between them. |

`Sequencing` calls a driver's interface instead of returning effects, because the end of a term has to wait for the drafts that other goroutines
are encoding. The simulator now delays those proposals too, so it covers drafts that a deposed leader's replica rejects. The witness makes its system
calls outside the mutex. `BenchmarkAppend` has 3 allocations an append before and after, and the compiler's escape analysis lists no new allocation.

The local appender's own refused-or-unknown rule is gone: the forwarder counts the local copy as one of the attempt's. A refusal after an
unknown local copy is therefore retried until the deadline, as on a gateway.

## The race

With the real monitor and a model of the leader's kernel, the first run failed three scripts. A check that no voter follows an exited leader for
500 ms failed in 17 of 1,000 random seeds. The replica withdrew a suspicion on any message of the leader, but the monitor was
re-armed only by a heartbeat from a leader that was *not* suspected. So one late heartbeat had the same effect as a late append. A leader that
exited before its second heartbeat was never watched at all.

`leader-exits-with-queued-batches` delays the leader's last messages by up to 10 ms. Of 1,000 seeds (`-warm-up 200ms -duration 300ms`):

| Rules | Worst wait | Seeds over 100 ms | Over 1 s |
|---|---|---|---|
| None | 1,196 ms | 349 | 265 |
| 1: the monitor watches every leader that the replica follows | 266 ms | 277 | 0 |
| 1, and 2: the end of a Raft connection repeats the verdict of an exit at once | 294 ms | 79 | 0 |
| Only 3: appends are discarded while the leader is suspected of an exit | 1,166 ms | 50 | 50 |
| 1 and 3 | 266 ms | 45 | 0 |
| **All three** | 64 ms | 0 | 0 |

The wrong guess was that rule 1 sufficed. It leaves phi's 81 ms, which rule 2 removes. The rest was a second race: a late batch lengthens a
voter's log after it has granted a pre-vote, the campaign cannot win, and everybody waits for the election timeout. Ignoring all messages
of an exited leader was rejected, because a firewall can refuse the witness connections of a live one. Its next heartbeat must withdraw the suspicion.

New timing also exposed an older bug. A reply in flight made a named successor that had just died look alive (1 script seed in 60).
A transfer now waits for a heartbeat round that begins after the request.

## Slow links and CPUs

The old faults (loss without retransmission, duplicates, reordering) stay, because they are harsher than TCP and test safety. The new conditions add to them.

- The first model of loss predicted a retransmission from the gap before the lost message. The first message of a burst then blocked its connection
  for 200 to 600 ms. Now a later segment that arrives starts the retransmission, and only a lone one waits for the timeout. In `leader-lossy`,
  p99 went from 107 ms to 12 ms. Congestion windows are not modelled, so that figure is too low for a loaded link.
- The first experiments showed 250 ms for a killed leader whose election took 4 ms. The simulator's deliberately slow index made the new leader wait.
  Experiments index each batch as it commits.

300 seeds take 21 CPU-seconds, against 19 to 21 before, and commit 23% more events. The tests now set the collector's target to 400%; with
that target the old simulator takes 14 s, so the new work costs 50%.

Medians of 50 seeds at 500 appends a second, before any policy for slow members:

| Fault | Worst wait | p99 from 3 s | Appends over 100 ms, of 3,500 | Leader changes |
|---|---|---|---|---|
| `none` | 4 ms | 4 ms | 0 | 0 |
| `leader-killed` | 9 ms | 4 ms | 0 | 1 |
| `leader-vanishes` | 301 ms | 4 ms | 102 | 1 |
| `leader-paused` | 901 ms | 4 ms | 405 | 0 |
| `leader-keeps-pausing` | 903 ms | 883 ms | 1,602 | 0 |
| `leader-late` | 128 ms | 120 ms | all | 0 |
| `leader-half-cpu` | 53 ms | 52 ms | 0 | 0 |
| `leader-small-link` | 953 ms | 915 ms | 3,441 | 0 |

Real monitors changed the scripts: a leader behind a partition is now replaced after 300 ms. Three scripts that relied on 1.1 s forbid candidacies meanwhile.
