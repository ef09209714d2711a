# Buffered or direct writes, and the stalls at peak load

## Problem

Five voters on one disk write 1.15 GB/s at 400,000 random appends/s, and 1.45 GB/s at 70,000/s of 4 KB events. At peak load, occasional fsyncs
of 8 to 35 ms also showed in p99.9.

## The disk's limit

`go test ./internal/storage/vfs -run '^$' -bench DiskWrite -benchtime 1x`: five writers, preallocated files, three runs on an idle 32-core virtual machine.
Its disk has one queue and a volatile write cache, under ext4 without a journal.

| Mode | 32 KiB: p50, ms | 256 KiB: MB/s | 1 MiB: MB/s | 1 MiB: p99, ms |
|---|---|---|---|---|
| Buffered, then fdatasync | 0.65-0.75 | 620-1,115 | 1,054-1,963 | 8.5-13.9 |
| **O_DIRECT, then fdatasync** | 0.64-0.73 | 1,127-1,245 | 1,471-2,670 | 3.3-7.7 |
| O_DIRECT and O_DSYNC | 0.67-0.75 | 1,074-1,287 | 1,471-2,227 | 3.9-7.8 |
| O_DIRECT over written blocks, then fdatasync | 0.43-0.46 | 1,276-1,894 | 2,153-2,630 | 3.5-5.1 |

O_DSYNC gains nothing without a disk that supports forced unit access. Recycled segments would give the last row, but a log without an archive frees none, and
sealed segments may be shared through hard links.

## In the cluster

`scripts/bench-cluster 0 0 --producers 64 --payload random --duration 3s` with the flags below. The runs alternate, on a machine whose host was busy; its disk took
1.65 to 1.74 GB/s of direct 1 MiB writes. The buffered writer is the one that the commit "Write the log and read its history with direct I/O" replaced.

| Flags | Buffered: appends/s; p99, ms | Direct: appends/s; p99, ms |
|---|---|---|
| `--rate 70000 --event-size 4KiB` | 50,792, 62,670, held; 2,708, 515, 28 | Held in all; 28, 17, 136 |
| `--rate 400000` | 382,471, 290,464, held; 227, 2,338, 14 | Held in all; 65, 12, 119 |
| `--rate 5000`, on an idle machine | Held; 3.8, 3.3, 2.9 | Held; 3.7, 3.3, 3.3 |

We write directly. The cost is that a reader behind the voter's memory tail now reads the disk and not the page cache.

A direct write repeats the acknowledged bytes of its first block. The page cache did the same with its last page, so both rely on atomic sectors. The simulated disk
rejects unaligned direct I/O, and keeps any subset of an unsynced write's sectors. The record format did not change, and neither did the test for a torn tail.

## Zeros ahead of the log

The commit "Write zeros ahead of small appends to the log" extends a write of up to 32 KiB to 256 KiB, so that the next ones overwrite. It doubles the bytes written.

| Load | Without | With |
|---|---|---|
| 5,000/s on an idle machine: p50; p99, ms | 2.1, 1.8, 1.7; 3.7, 3.3, 3.3 | 1.7, 1.7, 1.6; 3.1, 3.4, 3.5 |
| Peak load, zeros run second: p99, ms | 39, 46, 39 | 28, 30, 29 |
| Peak load on a busier host, zeros run first: p99, ms | 71, 93 | 782, 89 |

At peak, whichever ran second won, so no gain is established. We removed it. It may pay on a file system with a journal, which we did not time.

## The stalls

We suspected segment rolls and index flushes, and logged every file operation that took more than 2.5 ms.

- Wrong guess: the slowest append of nearly every run was a roll, at 35 to 78 ms. But that counted each voter's first segment, which is created while 635 processes start.
  Without it the slowest roll took 9 to 36 ms on a busy host, and was the slowest append in one run of three. A roll still costs two more syncs, on all voters at once.
- Syncs of index runs took at most 14 ms, and were fewer than 1 in 100 of the slow operations.
- In a run with the old `--cache-write-rate`, 66 of the 82 operations over 10 ms fell in the first 400 ms of load. Thirty followers each had a full token bucket, and together wrote
  1.2 GB/s to the voters' disk. A bucket now holds a whole second only after a skip of random length. A run with that change had 6 in its first 700 ms.

The host's noise hid any effect of the last change on p99. The remaining slow appends are spread through a run, and we did not find their cause.
