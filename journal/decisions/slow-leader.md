# Replacing a slow leader

A leader that sent 50 ms late, lost 3% of its packets, ran half the time or had too small a link answered every heartbeat. It stayed, beside four healthy voters,
and the producers' p99 was 160 ms to 5.5 s for as long as the fault lasted. The difficulty is not to notice the delay, but to know that another voter would do better.

Voters now probe each other every 50 ms and exchange what they measure. [Failure detection](../../docs/failure-detection.md#slow-leaders) has the rules.
The probes add 80 small messages a second in each direction at each voter, and no work for an append.

## Results in the simulator

`go test ./internal/testing/sim -run Experiments -v -faults 'leader|replica|one-link|all-voters' -seeds 30`: 500 appends/s for 7 s after the onset, and a p99 of 3.7 ms before it.
Each cell has the median and the maximum of the seeds.

| Fault | Leader changes | Worst wait, ms | p99 from 3 s, ms |
|---|---|---|---|
| The leader sends 50 ms late | 1, 1 | 125, 129 | 4.1, 4.2 |
| It loses 3% of what it sends | 1, 1 | 36, 64 | 3.7, 3.8 |
| It runs for 250 ms in 500 | 1, 1 | 252, 254 | 3.9, 4.1 |
| It runs for 10 ms in 100 | 1, 1 | 97, 100 | 4.0, 4.2 |
| Its link carries 70% of the load | 1, 1 | 865, 947 | 3.9, 4.0 |
| It pauses for 900 ms once | 0, 0 | 901, 903 | 3.7, 3.8 |
| It does so every 2 s | 1, 1 | 902, 903 | 3.9, 4.0 |
| Whichever voter leads is late | 1, 1 | 143, 211 | 120, 121 |
| All voters are late; lose 5%; have small links | 0, 0 | | |
| One replica, or one link, is late | 0, 0 | 5, 5 | 4.1, 4.2 |

An hour (six seeds of ten minutes, 50 appends/s) with 1.5% loss at all voters, with 5%, or with 5 ms of jitter and 0.5% loss on all hosts, had no leader change.

## What each part gains

Each row removes one part, with 5 to 20 seeds.

| Removed | Fault | With it | Without it |
|---|---|---|---|
| The trial | Eight times the load, on links that carry half of it; all voters on small links; all voters losing 1.5% | No leader change | One in the median seed of each |
| The resignation after 250 ms | The leader's link carries 70% of the load | p99 of 3.9 ms from 3 s | 4,146 ms: the queued batches outlast the transfer's timeout, and most seeds never transfer |
| The hold-down | Whichever voter leads is late, for 30 s | 1 change | 10 |
| The test of the leader's CPU | The leader's only core is saturated | No change | No change, so the simulator shows no gain. It stays because a trial sends padding, which costs little CPU |

The resignation has a price. Uncommitted appends end with an unknown outcome and are resent, as after a crash, and a voter with a longer log can win instead of the one that passed the trial.

## Options rejected by reasoning

- **Comparing idle voters with the leader.** That is the first row above: every overloaded leader looks slow.
- **Comparing the leader's throughput with its own past.** It cannot tell a link that was always small from overload, nor one small link from five.
- **Probes beside the heartbeats.** With fair queueing they overtake the batches, and miss a saturated link.
- **Inferring loss from the probes' tail.** A few late probes in a hundred are normal on a busy machine. TCP's retransmission counters do not depend on scheduling.
- **Ending the hold-down early if the transfer helped.** A fault that reaches each new leader after a minute would move leadership every minute. The price is that a second, unrelated slow leader stays for up to five minutes, with a warning.
- **Keeping the hold-down in the log.** Voters of v0.1.0 could not read it. It travels in the probes, and is lost only if all voters restart.

## What failed

- **The trial's load was a moving average over 1 s.** After a sudden overload it lagged, the trial was too light, and one or more of 20 seeds transferred. It is now the rate since the leader became slow.
- **The trial padded the leader's link too.** With real processes behind a capped link, the result queued behind that padding, and the transfer came after 3 s in three of three runs. The simulator had capped only the
  outgoing direction. Padding now avoids the leader, and the result travels beside the heartbeats.
- **One report without evidence restarted the wait.** A congested leader misses reports for a retransmission timeout. That is our explanation for one of the next three runs being late; with a grace of 300 ms, nine of nine transferred within 3 s.
- **Equal loss passed for a lossy leader.** An idle voter sends so few packets that it often loses none. The comparison now uses an upper confidence bound of the candidate's loss.
- **Equal loss also passed for delay.** With real processes and 5% loss everywhere, three of five runs transferred, which the simulator never did. The busy leader's mean round trip was often 20 to 55 ms,
  through retransmission timeouts, and a trial of 500 ms often met none. Loss that the candidate shares now rules out `delay`, and the leader's own clock must confirm the whole total of its pauses.
  Five further runs of 40 s had no transfer. The price is that a leader that is late as well stays on such a network.
- **The winner of a needless election did not know that it was needless.** Its monitor learned of terms only from heartbeats, so a fault that followed the leadership caused an election and then a transfer.

## Real processes

`quorlog-chaos run --rate 3000`, on a 32-core machine with a load average of 50 to 240 from other work. These show behaviour, and are no benchmark.
`leader-late`, `leader-lossy`, `leader-runs-half-time` and `leader-small-link` each had one transfer, and no append failed. `all-voters-late`, `overload-voters` and `overload-leader` had none.
The ratio of the p99 from 3 s to that before was 0.1 to 3.1 for the first three, except for one run at a load average of 240 whose transfer came after 3 s.
For the small link it was 0.2 to 6.4. The machine's noise hides the target of 1.5: the timelines that we read had recovered, and had isolated spikes seconds later.

A cluster without a fault ran at 1,000 appends/s on that machine for 28 minutes, with no suspicion and no transfer.
