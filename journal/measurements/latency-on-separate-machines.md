# What limits latency and follower lag on separate machines

[Earlier runs](failover-on-separate-machines.md) had a p99 of 25 to 33 ms, and followers that lagged by up to 1.5 s when events did not compress. The changes here
shorten the slow start of a peak and the followers' lag. They do not measurably change the steady p99, and the lag with random bytes still misses its target.

## Method

The layout and the command are those of the earlier runs, on another 25 machines. We replaced one, which was losing 2 to 4 of its 8 cores to its hypervisor, before the results below.

Unchanged runs differ by 30%, which hides any single setting. A patch that is not in the repository therefore drew all settings at random for each 500 ms of one
run, identically on all machines, and we fitted each setting's effect. The standard error is 0.1 to 0.3 ms for p50, and 0.4 to 1.1 ms for p99.

## Results

Runs of 30 s, old and new alternating. Each was verified, and no append failed. Bold figures miss their targets. All are in ms.

| | p50 | p99 | p99.9 | Follower lag p99 (target 20) |
|---|---|---|---|---|
| JSON, before | 11.0, 10.4, 9.8 | 20.9, 18.9, 18.5 | 69, 47, 48 | 20, 14, 15 |
| JSON (target 1.7 times the bare path's best 14.7, or 25) | 11.0, 15.1, 9.9 | 22.1, **27.0**, 18.5 | 43, 36, 29 | 11, 12, 8 |
| JSON, leader at 1 Gbit/s, before | 11.4, 13.4, 11.9 | **27.6, 26.5, 25.5** | 51, 64, 67 | 15, 13, 15 |
| JSON, leader at 1 Gbit/s (target 25) | 12.4, 13.2, 12.4 | 24.0, **26.0**, 23.0 | 37, 36, 34 | 11, 11, 10 |
| Random bytes (target 25) | 12.9, 12.6, 14.0 | **25.5**, 24.0, **28.1** | 42, 36, 69 | **691, 304, 364** |

The old version also met the first target here, so the difference from the earlier runs is mostly the machines. In the run with 27.0 ms the leader lost 0.54 cores to its hypervisor,
against at most 0.14 in the other five.

The bare commit path's p99, as the median of its four generators, was 14.7 ms six minutes before these runs, and 16, 18, 21 and 30 ms after them. The six bare runs between them had a p50 of 6 to 8 ms
and a p99 of 97 to 161 ms. We do not use those, or two earlier ones of 27 and 174 ms.

One run with faults had gaps of 914 ms for a paused leader, 58 for a killed one, 324 for a vanished host, 13 for SIGTERM and 17 for a rolling restart.

## Control windows on 17 machines

These are the windows of steady peak load before each fault of [the repetition](failover-on-separate-machines.md#a-repetition-on-17-machines) at `409fb69`, with JSON events.
It had twelve gateways' hosts instead of twenty, and no run of the bare commit path, so it gives no ratio. All figures are in ms.

| Window | p50 | p99 | Follower lag p99 (target 20) |
|---|---|---|---|
| 9 s before a storm (5 s in the last) | 9.4, 14.0, 10.8, 9.9 | 17.8, 48.3, 21.3, 15.8 | 10, 17, 17, 9 |
| The same, gateways with `--threads 1` | 8.8, 10.4, 9.8 | 17.1, 105, 27.0 | 8, **145**, 10 |
| Seconds 1 to 4, before the leader's faults, with its fsync intercepted | 10.6, 18.1, 10.8 | 38.0, 38.0, 31.1 | **37**, 11, **27** |
| 10 s before a replay, voters at 896 Mbit/s | 16.1, 22.1, 11.9 | 31.1, 38.8, 22.6 | 13, 15, 10 |
| 12 s before a catch-up, four voters at 896 Mbit/s | 14.5, 10.8, 11.7 | 30.5, 20.0, 37.2 | 17, 10, 13 |

Wherever p50 was 14 ms or more, the leader was losing 0.4 to 1.6 cores to its hypervisor at the start of the run. The run with 105 ms began right after a deletion of earlier runs' data.

## Settings

| Change | p50, ms | p99, ms | Leader's packets, 1,000/s | Kept |
|---|---|---|---|---|
| 3, **4** or 8 flushes within an append's latency | 13.5, 13.2, 14.3 | 30.6, 28.7, 30.1 | 25, 28, 34 | 4 |
| 3 or **4**, in another run | 11.8, 12.3 | 23.6, 23.4 | 27, 29 | |
| The latency smoothed over **32** or 1,024 appends | 13.6, 13.6 | 30.0, 29.5 | 29, 28 | 32 |
| A reply triggers an early flush: **no**, yes | 13.5, 13.7 | 28.7, 30.9 | 28, 29 | No |
| 2, **4** or 10 batches in flight | 14.0, 13.1, 13.8 | 28.6, 28.7, 31.5 | 24, 28, 31 | 4 |
| **0**, 1 or 2 voters get batches only every 40 KB | 12.0, 11.8, 12.2 | 23.9, 23.9, 22.8 | 29, 28, 27 | 0 |
| One read's appends enter one batch: **no**, yes | 14.5, 14.3 | | 31, 30 | No |
| A batch's replies share a write: no, **yes** | 13.6, 13.7 | 32.1, 28.8 | 30, 27 | Yes |
| The same, in two more runs | 12.0, 12.0; 11.4, 11.2 | 22.9, 24.0; 19.8, 19.2 | 31, 26; 37, 33 | |
| **BBR** or Reno | 13.7, 13.6 | 29.6, 29.9 | 28, 28 | |
| **8** or 3 threads on voters | 12.9, 14.4 | 28.1, 31.8 | 30, 26 | 8 |
| **8** or 1 on gateways | 13.5, 13.7 | 29.0, 30.7 | 29, 27 | 8 |
| `GOGC` of **100** or 400 on gateways, two runs | 13.9, 13.3; 12.1, 12.0 | 30.0, 29.5; 23.3, 23.7 | | 100 |

Here bold marks the default. The optimum is flat: each millisecond of waiting that is removed returns as queueing in the leader's tunnel. Shared writes save 8 to 18% of the
packets and wait for nothing, so they stay, although their effect on latency is not established. They apply only to connections from other hosts.

Gossip is 7 of the 15,000 packets that the leader receives each second. Only the relay paces, not the gateway before it. A collection on the leader, every 4 s, raises the p90 of its
100 ms by about 2 ms. The hosts with the worst p99 are usually those that lose the most CPU time.

## The start of a peak

The leader needed about 150 ms to notice a peak, tell 600 gateways through its full queues, and have them dial their relays. Connecting early was not enough by itself.
Now a gateway also decides by its own rate, if its relay is on its host, and a relay paces as soon as it relays.

The p99 of the first second fell from 52 to 86 ms to 24 to 47 ms, in six JSON runs each. At 3,000/s p50 and p99 were 6.5 and 11.4 ms before, and 6.3 and 11.4 after. At 8,000/s they were
7.8 and 14.8, and then 6.8 and 14.5. Gateways that are alone on their hosts still wait for the leader.

## Follower lag with random bytes

The tunnels cause it, in two ways. Neither measurement involves quorlog.

- One unpaced TCP stream carried 33 to 239 MB/s, and at most 70 on 11 of 25 paths. The feed needs 40.
- A stream paced at 40 MB/s stopped for up to 200 ms at a time. Its delay had a p99 of 70 to 274 ms on 13 of 25 paths, and most followers are two hops away.

A feed stops in the same way about every 11 s, also with Reno. That matches BBR's probe for the round trip, in the TCP connections that the tunnels themselves use.

| Design, 14 to 30 s a run | Lag p50, ms | Lag p99, ms |
|---|---|---|
| Frames 4 ms apart | 11.4 | 677 |
| **1 ms apart to other hosts** | 5.8, 5.0, 4.7, 5.0, 5.0 | 204, 372, 691, 304, 364 |
| Also Reno | 5.4 | 134 |
| Also Reno, and batches striped over four connections | 3.5 | 74 |
| Striped with BBR and varying intervals, while one host lost 3.8 cores | 5.4 | 932; at most 181 on the other hosts |
| 1 ms, and a second subscription for 500 ms after 12 ms of silence | 4.0 | 45 |
| The same, armed sooner and ended when the parent recovers | 5.6 | 357 |

Without the followers' cache writes the median lag was 5.1 instead of 5.5 ms. With JSON, shorter intervals took it from 4.1 to 1.8 ms, for 0.04 cores on each host. On one machine they stay at 4 ms.

Striping removes the first limit and not the second, so it stayed a prototype outside the repository. The second subscription is in the commit "Subscribe to a second source while a remote
feed stalls". It opened 10 to 27 connections a second, and sent a second copy to hosts that were already too slow, so a later commit removes it. Both together were not tried.
