# One scheduler for background work

## The problem

Each kind of background work had its own pacer, and most ignored commit latency. Lookups of old request IDs had none: ten producers that resent a backlog
raised another producer's p99 from 3 ms to 100 ms.

| Work | Before | Now |
|---|---|---|
| Scrubbing the log | 10 MB/s | The scheduler |
| Index flushes and merges | 28 MB/s, doubled for each unit of backlog | The scheduler; a backlog sets a required rate, and blocked inserts lift the limit |
| Archive uploads and checks | 32 MiB/s, or four times the log's growth | The scheduler; four times the growth is the required rate |
| Freeing removed files | 100 MB/s | The scheduler |
| A voter's own scans and replays | 48 MiB/s for each thread | The scheduler |
| Lookups of old request IDs | No limit | The scheduler |
| History between members | A window, with its own commit monitor | The window stays, and takes the scheduler's verdict |
| A checkpoint copy | The receiver pauses on the source's verdict | The scheduler, at the source |
| A follower's cache | Writeback every 256 KiB, and `--cache-write-rate` | Unchanged |

Two pacers stay, because each is needed by itself. "Experiment: replace the history window, the cache limit and the standby" gives history the rate of a checkpoint's copy instead of its windows,
and lifts the limit that `dev` sets on the caches. Cells are three alternating runs on a quiet 32-core machine.

| Pacer and its test | Figure | Replaced or removed | Kept |
|---|---|---|---|
| History window: `quorlog-chaos run --rate 30000 --history-size 200MB history-voter-catch-up` | p99 ratio | 2.19, 2.25, 2.12 | 1.19, 0.88, 0.73 |
| | Control p99, ms | 22, 23, 23 | 10, 30, 38 |
| | Share of the spare link, % | 78, 77, 78 | 95, 97, 97 |
| Cache limit: `scripts/bench-cluster 30 60 --rate 70000 --duration 6s` | p50, ms | 4.6, 4.4, 3.6 | 3.4, 3.3, 3.4 |
| | p99, ms | 15.4, 8.8, 7.3 | 8.8, 8.1, 9.1 |

The window follows the network's queues, which no rate does. The cache limit gains less than [it once did](../measurements/peak-load.md), and nothing measurable at p99 on this disk. It is an operator's flag that is off by default,
and a cache skips batches instead of waiting, so it has no step to schedule.
The checkpoint's pause went into the scheduler. In one run each of `archive-small-disk-interrupted`, a voter was ready 0.8 s after resuming its copy before, and 1.0 s after. We did not measure commits beside a copy.
The archive's scrubber keeps its 128 KiB/s, which bounds the store's bill.

## Method

`BenchmarkBacklogNeighbour` has five voters with two threads, 1.3 million events, and a quiet producer of 3,000 appends a second. It ran twice on each of three 8-core virtual machines,
alternating `42f4623` and `725c90e`. The hosts withheld up to two cores, most on the third machine, so single ratios are rough. Cells are the median and the range of six runs. No append failed.

| Neighbour | p99 before, ms | p99 after, ms | Ratio to the control, after | Thousands of its events a second, before; after |
|---|---|---|---|---|
| 16 scans on the leader | 4.6 (3.1-34) | 5.2 (3.7-20) | 0.9 (0.3-1.2) | 168; 341 (61-376) |
| Archived resends | 97 (77-242) | 12 (4.9-83) | 2.2 (1.9-7.4) | 85; 27 (24-43) |
| Local resends in random order | 84 (43-468) | 13 (5.9-18) | 2.6 (1.2-4.9) | 50; 5 (3-18) |
| A Kafka consumer | 8.3 (4.1-18) | 8.2 (5.8-20) | 1.4 (1.0-2.5) | 592; 599 |
| A Kafka producer | 32 (24-47) | 28 (24-48) | 5.3 (2.9-11) | 388; 417 |
| Local resends, with no other producer | | | | 52 (22-65); 60 (44-83) |

## The designs, in order

These ran with an uncommitted program that pinned the leader to two cores and gave the store 50 ms of latency. Only rows 3 to 5 are commits. Each row includes the earlier ones, and has three to five windows of 4 s.

| Design | Archived resends: p99, ms; thousands a second | Random resends: the same |
|---|---|---|
| No pacing | 78-93; 24-29 | 56-80; 63-77 |
| 1. One speed multiplies all rates, by the latency in the batches' headers | 33-68; 9-12 | 36-61; 18-37 |
| 2. A read covers several batches. For archived resends the speed was fixed at its minimum. From here on, the first 0.5 s does not count | 7-12; 4-6 | 22-84; 17-66 |
| 3. Clients' work starts at its minimum, and the leader uses its own commit times (`65c1a16`) | 11-19; 9-13 | 13-26; 10-17 |
| 4. One read answers all lookups of 2,048 offsets, oldest first, with twice the minimum rate (`725c90e`) | 29-54; 27-35 | 44-74 on a host that withheld two cores; 12-17 |
| 5. Scans of an idle log are limited too | Not affected | Not affected |

- **Wrong guess: that the headers show a saturated leader.** Our inference is that they cannot: they give the age of the oldest uncommitted batch, which is 0 unless batches overlap. With design 2, resends reached 66,000 a second while the median append took 15 ms.
- **Wrong guess: that resends shared their reads.** Ten chains asked for the same batch at once, and each was charged. Design 4 corrects that, and pays for its higher rate with a higher p99.
- **A page of 4 MiB is decompressed on every thread at once.** While events commit, a page of old events now has at most 1,000. The hosts' noise hid what that gains by itself, and any difference from 250.
- **An idle log needs protection too.** A test with 16 scans failed once with a p99 of 182 ms, from one stall. Its producer starts a second after the last commit, when scans had just become unlimited.
  We infer that they saturated the leader; other tests also shared that machine. Scans of an idle log now have their highest rate instead.
  That test failed in 2 of 7 runs without the limit, and in none of 7 with it. With it, two windows with fewer scans had a p99 of 51 and 83 ms on noisy hosts, which we did not trace.

## Catch-up and replay

One run each with 10 members at 30,000 appends a second and 200 MB of history. We did not repeat the runs at peak load.

| Figure | Before | After |
|---|---|---|
| Catch-up: share of the spare link; p99 ratio | 94%; 2.55 | 95%; 2.14 |
| Replay: MB/s; p99 ratio | 1,370; 1.23 | 1,087; 1.36 |

Six more alternating pairs of replays, at 15,000 appends a second on the 8-core machines, showed no difference beyond their noise.
Before, they had 210 (61-344) MB/s and a ratio of 1.76 (1.32-2.16); after, 261 (128-591) MB/s and 1.68 (0.98-2.85).

After the changes of the next section, the standby feed and the admission queue, we repeated two scenarios at 30,000 appends a second with 200 MB, on a shared machine. None of those changes touches the history windows.
`history-slow-source` used 94% of the spare link before and 92% after, with p99 ratios of 2.13 and 1.55.
Replays had ratios of 1.35, 1.46 and 1.29 before, and 1.88, 2.10 and 1.34 after, at 845 to 1,193 and 781 to 1,343 MB/s. The control of the 2.10 had twice the usual p99. These runs cannot exclude a regression.
Four more pairs ran while other work overloaded the machine, with controls of 15 to 103 ms, and decide nothing: ratios of 0.7 to 1.9 at 294 to 1,177 MB/s before, and 0.6 to 1.4 at 277 to 546 MB/s after.

## A second design for resends

Latency in windows of 100 ms showed that resends were harmless at their minimum rate, and harmful once the scheduler had sped them up.

- **Wrong guess: that more threads would suffice.** With eight, resends ran at 99,000 and 169,000 a second, and the other producer's p99 was 19 ms against 2.5 and 3.4.
  A chain is answered in order, so one late read releases thousands of replies, and as many appends return. We infer that they queue before the sequencer, which the time from proposal to commit does not include.
- **Replies now leave at an even rate**, in each chain's order. That rate and the searches' are fixed, and only reads follow the speed.
- **Read buffers were 82% of the leader's garbage** beside random resends: 20 KB for each request ID. They are now reused.
- **The first 0.5 s is slow only the first time**: about 120 ms, against 20 when repeated. In a trace, little ran for 60 ms while workers were in system calls, so we suspect reads of the cold index. Each thread now has four such workers, instead of 64 in all.
  That costs resends alone on two threads about 9%: 42,000 to 52,000 a second against 49,000 to 55,000, in three alternating runs on a shared machine.
- **The admission queue closed the gateway's window**, because only newly stored appends open it, and resends fell to 5,000 a second. After four duplicates in a row, a sender's appends now count as held.

Single runs on a shared machine, before the last three changes. The last two columns came from switches that were not committed: they kept reads at their minimum rate. Cells are the p99 ratio and thousands of resends a second.

| Resends, threads | Before | Even replies (kept) | Also fixed reads | Fixed searches and reads only |
|---|---|---|---|---|
| Local, 2 | 5.9; 17 | 3.9; 13 | 1.0; 1.2 | 1.3; 1.8 |
| Local, 8 | 7.6; 99 | 1.9; 69 | 1.0; 17 | 1.6; 17 |
| Archived, 2 | 2.9; 39 | 2.7; 24 | 2.4; 23 | 2.4; 24 |

Fixed reads meet the ratio for local resends, but leave a small leader a tenth of their rate, so we rejected them. The gain of reused buffers was not timed by itself.

Three alternating runs on a quiet 32-core machine compare `42f4623`, which has no scheduler, with "Count a resent backlog as held in the admission queue". Voters have two threads, and controls had a p99 of 2.7 to 3.2 ms.

| Neighbour | p99 before, ms | p99 after, ms | Thousands a second, before | After |
|---|---|---|---|---|
| 16 scans | 4.0, 4.1, 3.8 | 4.1, 3.7, 4.3 | 169, 170, 169 | 375, 355, 356 |
| Archived resends | 106, 79, 87 | 6.8, 5.9, 5.2 | 89, 77, 97 | 23, 24, 24 |
| Local resends | 69, 45, 64 | 4.4, 4.6, 5.1 | 57, 51, 60 | 16, 8, 17 |
| Local resends alone | | | 49, 46, 46 | 73, 75, 74 |

The first 0.5 s of scans had a p99 of 6, 32 and 8 ms before, and 35, 29 and 10 after. A time limit cut off the archived resends with eight threads; three runs on the shared machine had ratios of 1.0, 1.5 and 3.1.

## What remains

- **Arrivals are not paced.** Ten producers send 20,000 appends at once, which kept both threads busy for about 25 ms in a trace.
- **Archived resends need a share of two threads.** At 24,000 a second they double the p99 even with fixed rates. Their reads still allocate, and one collection marks for 15 to 40 ms.
- **The scheduler follows the mean latency**, which such short stalls hardly move.
- **Random resends are limited by CPU.** On two saturated threads, reading batches takes 39%, confirming request IDs in them 20%, and searching the index 19%.
  Resends from a log of billions share no reads, and would be slower.
- **A Kafka producer's backlog is new appends**, which are no background work.
- The scheduler's effect on scrubbing, merges, uploads and deallocation has only unit tests. Those gain no more than a factor of four, and uploads at peak load stay near their required rate.
