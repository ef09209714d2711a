# A follower without enough CPU time made itself later

**Symptom.** At 200,000 appends a second with 635 members on one machine, followers lagged by 3 to 5 s, and those of v0.3.0 by 1 s. On separate machines, a root of the tree sent twice its two copies.

## The trace

`scripts/profile-followers 30 600 200000 --keys 1000000 --topics parcel-scans,payments`. The thirty followers share five CPUs and use four, at 660 ns for each event and follower, in both versions.

| Share of their CPU time | Where |
|---|---|
| 25% | AES, once to receive and nearly twice to send |
| About 25% | System calls |
| About 20% | Copying frames to the heap. Most of it is 110,000 page faults a second, because the heaps grow for the whole run of 8 s. Late in a run of 24 s, four followers had 3,000. |
| 3 to 5% | Handshakes of new feeds and watches |

- **Wrong guess: a regression in the feed.** The profiles of both versions match. In three further pairs on a quiet host, v0.3.0 lagged by 13.0, 1.0 and 4.7 s. So near saturation, three runs do not separate two versions.
- **Wrong guess: larger batches.** An event took 187 bytes instead of 180 without relays.
- **A watch's report overtakes the parent's frames,** which wait in the follower's own socket. The follower took that for a late parent, requested the same backlog again, and opened watches to all its sources.

## Changes

1. While the parent's next bytes wait unread, a member starts no second feed and no search. It looks again after 5 ms, so a parent that is really late costs little more time.
   Restarting the lag's timer instead would hide a late parent that sends in bursts. In `treeModel`, a follower that reads 500 ms late started 17 feeds in 20 s, and now none.
2. A read that ends inside a large frame allocates the rest of that frame at once. Such a frame was allocated and copied twice.

With twenty followers on one CPU at 50,000 a second, in one run each with temporary counters, both together cut the bytes that arrived twice from 18% to 3%, and the lag from 3.5 to 1.8 s.

| Three alternating runs of the command above | v0.3.0 | This version |
|---|---|---|
| Follower lag at p99, s | 13.0, 1.0, 4.7 | 5.1, 1.1, 3.2 |
| ns for each event and follower | 757, 684, 655 | 655, 662, 672 |
| Page faults a second | 111,000 to 120,000 | 96,000 to 101,000 |
| CPU time in feeds that replaced a parent | 23%, 24%, 15% | 6%, 9%, 11% |

**The lag and the CPU time are no better within this noise, and the target of 250 ms is missed.** The changes were not measured by themselves, or on separate machines.

## What remains

The followers need four of their five CPUs even when none is late, and one that feeds five others needs about three times the mean while the kernel gives it an equal share.
Frames in a ring instead of the heap would halve the first touches of memory, but every reader would have to release its batches. The layers of a tail, from the log to the socket's queue, take 7% of the time,
so pulling pages through them would gain no speed.

## The steady state

Six followers on one CPU are a fifth of that tree. With TLS, one reader each and 38 MB/s of large random events, which is the log's growth at 200,000 appends a second, they used 0.74 of it once their heaps had grown.
That is 3.3 ns for each byte and follower. The one that feeds the other five used 0.25, and each other 0.10. This is one profile of 4 s, without the key index:

| Share | Where |
|---|---|
| 32% | System calls |
| 26% | AES |
| 10% | Copying and zeroing, mostly into and out of `crypto/tls` |
| 4% | The frames' checksums |
| 4% | The layers of a tail |

Page faults had fallen to 1,200 a second, and a follower decodes no event for an unfiltered reader. **At 400,000 appends a second, thirty followers need 7.4 CPUs, and 4.3 for the first two rows alone.** They have five.
Removing every copy would not close that gap, so we changed nothing. The case `crowded_followers_lag` runs that load: its lag was 6.2 s, and 14 ms at a tenth of the rate.

Two other suspects were cleared:

- **The tree's shape.** With three children on each head instead of five, the lag at 200,000 a second was 2.0, 1.6 and 2.3 s, against 4.6, 1.5 and 1.9. A second run on the grown heaps gave 1.4 and 1.4 s, against 1.7, 1.7 and 1.9; one more exceeded its time limit.
  The host withheld a third of the CPUs, and the voters did not hold the rate, so this shows no gain.
- **Catching up.** `BenchmarkPausedFollowers` of `read/feed` pauses followers for 1 s while the log grows by 100 MB/s, so that they leave the voters' tails. With CPU time to spare, every reader was current again
  0.1 s after the head resumed, and 0.3 s after all six did, in two runs each. That is about four times the log's growth. It has no TLS and no network delay.

The Go client is no limit either: `BenchmarkTailReplay` decodes 3 million uncompressed events a second on six CPUs.
