# Huge page faults, and the gaps of the disk faults

## Problem

At peak load on one machine, the median gaps of `leader-fsync-stalls` and `leader-disk-hangs` rose from 7 and 12 ms at `4977070` to 22 and 48 ms.
On separate machines they stayed at 10 and 17 ms.

Wrong guess: that something on the commit path had begun to wait for the stalled disk. In execution traces of the leader (`/debug/pprof/trace`),
only the log's writer and the index's maintenance did.

## Cause

In between, the heap had got a ballast and huge pages ([commit-path.md](../decisions/commit-path.md)). This virtual machine returns large free blocks to its host,
so a new huge page usually has no memory behind it, while small pages come from fragments that do. `MADV_POPULATE_WRITE` of 2 MiB, 32 times each, took
6 to 34 ms with huge pages and 0.6 to 1.0 ms with small ones. A trace with a gap of 35 ms showed:

- A voter on loopback prefaulted only 96 MiB ahead of its heap, and therefore under load. Single calls took up to 54 ms.
  During several, every goroutine that allocated stopped too, and an `mmap` waited for 31 ms. The call holds the address space's lock.
- A new index table touched its huge pages for 210 ms. All five voters allocate that table at the same batch, and share eight CPUs.

The scenarios inject their faults in the seconds in which the heap first grows. Voters on separate machines already prefaulted at start-up.

## Options

| Option | Evidence | Kept |
|---|---|---|
| Small pages for the heap | Freeing 700 MB of them adds about 90 ms to the gap after a kill (derived), of 150 allowed | No |
| Every voter on loopback prefaults 768 MiB | 3.8 GB for the smallest `quorlog dev`, and for each test | No |
| `--prefault-heap`, which a pinned local cluster passes | Alone it made things worse. The cluster was ready after 2 s, and the first three seconds of load had a p99 of 77 to 120 ms. | Yes |
| A voter is ready only once that heap is resident | With the previous row, gaps of 7 and 13 ms in single runs | Yes |
| Small pages for tables, for filters under 32 MiB, and for the heap beyond 768 MiB | Not timed by itself | Yes |

## With memory that the host keeps

Three alternating runs on an idle machine of the same type that returns no memory, after 32 GiB of it had been touched. The old code has no long gaps there,
which agrees with the cause above. The gain itself rests on single runs on the first machine: 35 and 14 ms before, with tracing on, and 7 and 13 ms after.

| ms | Before | After |
|---|---|---|
| Gap of `quorlog-chaos run --peak leader-fsync-stalls` | 6.3, 9.5, 4.5 | 7.5, 10.6, 10.6 |
| Gap of `leader-disk-hangs` | 9.2, 11.7, 10.9 | 8.6, 10.5, 8.8 |
| p99 of `scripts/bench-cluster 30 600 --rate 70000 --duration 16s` | 8.7, 8.5, 8.8 | 8.3, 8.2, 7.8 |

A small local cluster still grows its heap under load, unless `serve` gets the flag.
On the first machine, at 800,000/s, the old code fell behind in two runs of two, and the new code in one of three; its other two had a p99 of 27 and 28 ms.
