# What the fixes after v0.2.0 cost at peak load

v0.2.0 and `dbe6f3e` ran alternately, three times each, on one otherwise idle 32-core AMD EPYC virtual machine, with 635 members and 70,000 appends a second.
Every run was verified, no append failed, and each killed leader caused one election.

| Figure, in ms | Command | v0.2.0 | `dbe6f3e` |
|---|---|---|---|
| p99 | `scripts/bench-cluster 30 600 --rate 70000 --duration 10s` | 28.6, 14.6, 11.6 | 13.0, 11.3, 15.8 |
| Worst wait with a killed leader | `scripts/measure-waits --duration=12s leader-killed` | 217, 171, 178 | 175, 148, 262 |
| Longest gap between acknowledgements | The same | 32, 42, 70 | 42, 49, 80 |

The ranges overlap, so these runs show no cost. The gap was longer in each pair, which three runs cannot separate from noise.
They have no archive and no Kafka client, so they measure neither the verifying reads of all five voters nor the changes to the Kafka API.

## Failover and overload after the fixes of admission

The same method, with `scripts/measure-waits`. Every run passed its checks of the promises. No killed or paused leader failed an append.

| Figure | Scenario | v0.2.0 | `d87d23e` |
|---|---|---|---|
| Worst wait, ms | `leader-killed` | 128, 157, 142 | 128, 132, 98 |
| Longest gap between acknowledgements, ms | The same | 30, 41, 40 | 38, 55, 39 |
| Worst wait, ms | `leader-pauses-once` | 1,103, 1,115, 1,020 | 1,077, 1,180, 1,174 |

In that series, `overload-burst` exceeded a limit of 80 s in all runs but one of v0.2.0. Two later series allowed more time, and counted its failed appends, whose target is 0:

| Series | v0.2.0 | With the fixes | With the fixes, except the probes and marks of [hang-24](../bugs/hang-24-held-appends-fill-the-window.md) |
|---|---|---|---|
| `27174aa` | 0, 3,760, 0 | 0, 3, 221,633 | |
| `935987e`, on a host that withheld CPU time | 0, 354,436, 0, 0 | 191,610, 0, 0, 0 | 130,985, 116,628, 0, 0 |

The first series suggested that the fix of hang-24 had weakened the control of overload. The second has the same collapse without that fix, and in v0.2.0. Its cause was not traced.
The best goodput in the first series was 73,000 to 86,000 appends a second, against 78,000 to 98,000 in v0.2.0.

## A stalled leader's disk, and a voter 30 GB behind

The same method, with `scripts/measure-waits --history-size=10.6GB`, which holds 30 GB of events. Every run passed its checks of the promises, and none had an election.
No stall failed an append. No catch-up caused a false suspicion, or copied from the leader.

| Figure | Scenario | v0.2.0 | `eef3538` |
|---|---|---|---|
| Worst wait, ms | `leader-fsync-stalls` | 105, 38, 37 | 44, 53, 41 |
| Worst wait, ms | `history-voter-catch-up` | 260, 148, 120 | 120, 223, 200 |
| p99 ratio, whose target is 1.5 | The same | 1.38, 1.11, 1.32 | 1.00, 1.35, **2.04** |
| Share of the spare rate, % | The same | 89, 88, 87 | 88, 86, 80 |

The run with 2.04 waited longest for its host's CPUs: 181 s, against 11 to 124 s in the others.

## Overload after the fix of hang-230

The same method, five times each, with `scripts/measure-waits --duration=12s overload-burst`. Every run passed its checks of the promises, and none had an election.

| Figure | v0.2.0 | `5360185` |
|---|---|---|
| Failed appends | 0, 0, 0, 0, 0 | 0, **39,031**, **1**, 0, 0 |
| Worst wait, s | 4.1, 3.4, 4.2, 2.6, 3.1 | 4.7, 12.0, 7.1, 7.0, 6.9 |

The ranges of the worst wait do not overlap, so the fixes have made the wait in this overload longer. Which of them did is unknown. [hang-160](../bugs/hang-160-overload-burst.md) stays open.

## Steady load and failover at the end

The same method and commands, three times each. Every run was verified, and no append failed. Each killed leader caused one election, and no pause or stall caused any.

| Figure, in ms | v0.2.0 | `febe7d8` |
|---|---|---|
| p99 | 9.0, 7.8, 7.5 | 10.6, 9.2, 10.0 |
| Worst wait, `leader-killed` | 207, 130, 124 | 100, 143, 104 |
| Longest gap between acknowledgements, the same | 51, 48, 52 | 40, 66, 41 |
| Worst wait, `leader-pauses-once` | 1,035, 1,017, 1,030 | 1,156, 1,049, 1,161 |
| Worst wait, `leader-fsync-stalls` | 39, 37, 40 | 39, 33, 66 |

The fixes add about 2 ms to the p99, and 30 to 130 ms to the wait beside a paused leader. The ranges of both figures do not overlap.
