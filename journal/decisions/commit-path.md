# The leader's commit path

## Problem

At peak load p99 was 16 to 27 ms and p99.9 47 to 76 ms, against a p99 of about 5 ms for a program that only batches, replicates and syncs. The sequencing
goroutine alone allowed 750,000 appends a second. `roofline.md` has the limits.

Unless stated, figures are single verified runs on a 32-core virtual machine: `scripts/bench-cluster 30 600 --rate 70000` for 10 to 15 s, or
`scripts/bench-cluster 0 0 --producers 64 --rate RATE` for 4 to 5 s. Its host withheld between 0 and 14 cores (steal time), which outweighs any change below.

## Changes

| Change | Evidence | Gain | Kept |
|---|---|---|---|
| The leader's own clients skip its uplink | The loopback hop took about a quarter of the leader's CPU, under one mutex | Not timed by itself | Yes |
| Encoding and callbacks leave the sequencing goroutine | Compression takes 2.9 µs, and a write 20 µs | Not timed by itself | Yes |
| 384 MiB of ballast, and the heap on huge pages | Four to eight collections a second | p99 at 20,000/s: 8.5 to 3.3 ms. At 400,000/s: 191 to 15 ms. | Yes |
| Those pages are faulted in ahead | See below | p99 on three 8-core machines at 50,000/s: 33, 30, 46 to 11, 11, 21 ms, faulting at start | Yes |
| A new index table is faulted in before it is searched | p99 rose in the seconds in which the counts imply a new table | Not timed by itself | Yes |
| Committed IDs in rings without pointers, and prefetched buckets | 65,000 objects to mark; cache misses | `BenchmarkAppend`, 8 cores: 1,213-1,258 to 1,022-1,073 ns | Yes |
| The sequencer wakes only when a batch is due | A wake-up for each append | About 0.1 core; p99 at peak 9.55 and 9.47 ms | No |
| Spinning for the inbox's mutex | Parking took 10% of an overloaded leader | p99 at 800,000/s 29.6 and 27.5 ms, with the same CPU | No |
| A pipeline depth of 2; 4 threads a voter; scheduler slices of 300 µs | | Within the variation | No |

The commit "Remove the inbox's spinning and its deferred wake-ups" removes those two.

## Results

| Load | p50, p99, p99.9 ms, with at most 0.3 core withheld | With more |
|---|---|---|
| Peak load, 635 members | 3.4, 9.5, 18.1; and 3.7, 9.6, 17.1 | p99 17, 40 and 74 at 0.5, 0.7 and 2.9 cores |
| The bare commit path, 600 connections | p99 4.7 and 5.7 | |
| 5,000/s JSON | 1.5, 2.8, 6.3 | p99 13 at 3.1 cores |
| 20,000/s JSON | 2.1, 3.3, 4.5; and 2.1, 5.1, 8.5 | |
| 400,000/s random | 4.2, 18.5, 44.9 | |
| 500,000/s random | 6.7, 29.5, 34.2 | 600,000/s was not held at 9 cores |
| 800,000/s JSON | 8.7, 29.6, 42.5; and 8.6, 27.5, 34.9 | 1,000,000/s gave 920,000/s at 2.2 cores, with 20 threads and a larger window |

On another 32-core machine, shortly after other jobs, 400,000/s of random events gave only 260,000/s. The cause was not established.
The peers ran only there, with random events, 64 connections and, unlike quorlog, a second of warm-up:

| p99 ms | etcd 3.7.5 | NATS 2.15.3 | quorlog, directly after them | Three minutes later | Then with `GOGC=100` |
|---|---|---|---|---|---|
| 5,000/s | 14.3 | 78 | 57 | 6.9, 5.8 | 3.9 |
| 20,000/s | 31.4 | 78 | 28 | 6.0, 8.7 | 5.6 |

The first pair is unexplained. At these rates the ballast and huge pages gained nothing on that machine. With them, one run of
`quorlog-chaos run --peak leader-killed` had a gap of 39 ms.

## Wrong guesses

- Huge pages looked free. Alone they made p99 three to four times worse than small pages (9, 7 and 17 ms) on a fresh virtual machine: the first access to each stalls every
  thread that allocates. With prefaulting they only come close to small pages; they are kept because the kernel frees a killed leader's memory sooner.
- The first prefaulting code kept a pointer to the advised gigabyte through the collection, so that it became ballast and a voter grew to 2.6 GB.
- Pinning the load generator to the six free CPUs raised its own send delay to 12 to 18 ms.

## What remains

- A collection at peak load still marks for about 10 ms, every 4 s, and the leader allocates 2 KB an append.
- At peak load, 99.5% of commits take under 4 ms. The rest of the tail arises before and after the commit.
- At 800,000/s the leader uses 12 cores: about a quarter for zstd and a fifth for system calls. The sequencing goroutine takes about 0.8 µs an append, so it is near its limit.
