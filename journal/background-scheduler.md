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
| A checkpoint copy | The receiver pauses on the source's verdict | The same, with the scheduler's verdict |
| A follower's cache | Writeback every 256 KiB, and `--cache-write-rate` | Unchanged |

The history window also follows the network's queues, which no rate does. [By itself](history-pacing.md#measurements), without commits, it lowers the p99 delay of other packets from 43 to 3.5 ms.
A follower's cache never waits: it skips batches, so there is no step to schedule. We did not measure the cache's limit or the checkpoint's pause by themselves.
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

## What remains

- **Arrivals are not paced.** Ten producers send 20,000 appends at once, and a chain's answers leave in order, so later ones come in bursts too. The first 0.5 s of archived resends has a p99 of 110 to 250 ms.
- **Garbage collection.** In a trace of archived resends, the leader marked its heap every 2.2 s, for 20 to 26 ms. That is 1% of the time, on two threads. Each read allocates its buffer.
- **The scheduler follows the mean latency**, which such short stalls hardly move.
- **Random resends are limited by CPU.** Before these changes, a profile of the leader's two saturated cores had 36% in index searches, 37% in reading and confirming batches, and 20% in receiving and sequencing.
  Resends from a log of billions share no reads, and would be slower.
- **A Kafka producer's backlog is new appends**, which are no background work.
- The scheduler's effect on scrubbing, merges, uploads and deallocation has only unit tests. Those gain no more than a factor of four, and uploads at peak load stay near their required rate.
