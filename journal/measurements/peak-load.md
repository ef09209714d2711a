# The baseline, and making peak load steady on one machine

## Baseline

Commit `8e44554`, tagged `baseline`, is the first that runs the whole job. One run on a 32-core virtual machine with one
disk: `quorlog dev --followers 30 --gateways 600`, then `quorlog bench --rate 70000 --duration 30s` with JSON events,
9,000 producers and 30 readers.

| Figure | Value |
|---|---|
| Default `dev` cluster ready | 0.13 s |
| 635 members ready, each seeing 635 alive | 3.4 s |
| Idle CPU of the cluster | 1.0 core |
| Largest gateway, idle and under load | 15 MB |
| Acknowledged | 2,102,198, at 69,955/s, none failed, all verified |
| Latency p50, p99, p99.9, maximum | 27, 463, 809, 893 ms |
| The generator's own send delay, p99 | 359 ms |
| Longest gap between acknowledgements | 102 ms |
| Follower lag, p99 | 241 ms |
| Cores: leader, other voters, followers, gateways | 4.0, 1.9, 3.5, 8.7 |

The machine was 85% busy. An earlier 30 s run beside other jobs did not hold the rate: 344,528 appends timed out, although the log verified.

## Problem

Fault scenarios compare p99 before and during a fault, and measure gaps of 50 ms. A p99 of 463 ms hides both. Most of it was send
delay, so the first suspect was the load generator and not the log.

## Trials

Single 8 s runs at peak load. The host took CPU from the virtual machine to a varying degree, so only factors of two mean anything.

With frames spaced at 4 ms and the load generator on its own CPUs, before the generator's garbage was reduced:

| Followers' caches | p50, p99, longest gap (ms) |
|---|---|
| All 30 write everything, 1.2 GB/s, to the voters' disk | 27, 144, 97 |
| None writes | 9, 51, 11 |

A follower's own pressure signal, a write that takes 100 ms, did not protect the voters: its writes go to the page cache, and it is the voters'
fsyncs that wait. A lower threshold would make a follower with its own slow disk skip for no reason. Only the operator knows that a disk is
shared, so `--cache-write-rate` is a flag, and `dev` divides 128 MiB/s among its followers. Two followers still cache all of peak load.

With that limit and the lighter generator, on an otherwise idle machine:

| Variant | p50, p99 (ms) | Kept |
|---|---|---|
| No further change | 12, 65; and 1,315, 2,850 on a cold machine | |
| A voter's feed frames at least 4 ms apart, and 6 of 32 CPUs left to clients | 6.9, 26 | Yes |
| The same with `SCHED_BATCH` for gateways and followers | 5.2, 29 | No |
| That with the generator pinned to the free CPUs | 8.5, 29 | No |
| `SCHED_BATCH`, and huge pages for the heaps of voters, followers and the generator | 6.8, 38 | No |
| That with huge pages for gateways too | 6.2, 26 | No |
| That with 4 threads for each voter and 6 for the generator | 6.9, 32 | No |
| That with a pipeline depth of 2 instead | 6.4, 27 | No |

## Wrong guesses

- Six hundred processes that each wake for one packet looked like a problem of TLB misses, but huge pages moved the gateways only from 9.3 to 9.1 cores.
- Spacing the feed's frames was expected to halve the followers' CPU. By itself it moved them from 3.5 to 3.4 cores. The trial that it shares with
  the CPU split does not show which of the two gained the latency.

## Against the baseline

Three alternating 30 s runs on an idle machine: p99 was 117, 130 and 121 ms at `baseline`, and 27, 16 and 17 ms at `5efe097`. That includes the changes
to the load generator and the limit on the followers' cache writes, so it is not a gain of the commit path. The 463 ms above was measured beside other jobs.

## Topics and keys

The machine is nearly saturated, so withheld CPU time decides most of these p99 figures, in ms. Only the last two rounds of the last row were quiet. `dev` indexes keys on two followers.

| Without topics and keys | Its runs | With them, alternating |
|---|---|---|
| f52c558 | 25, 13, 8.6 | 49, 26, 33 |
| The same cluster, in runs of 6 s | 11.9, 10.4, 11.5 | 12.6; only keys 13.6, 12.9; only topics 15.9 |
| 6cb9643 | 13, 137, 288, 115, 177, 102, 66 | 186, 274, 189, 16, 130, 68, 61 |
| The same commit, 137abc5 | 27, 25, 10.9, 8.6 | 66, 12.6, 10.5, 9.1 |

In the last series f52c558 had 20, 41, 10.5 and 8.6. With TLS it had 51, 63, 19 and 15.9, and 137abc5 had 44, 34, 25 and 15.8.
In the second, topics and keys added about 2% to the CPU time of all members, mostly in the gateways.
