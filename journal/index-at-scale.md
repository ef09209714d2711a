# The request ID index at a billion IDs and beyond

## Problem

The first measurements of the index read its runs from the page cache, which 3 TB will not fit in. So we measured the disk first:
`go test ./internal/vfs -run '^$' -bench DiskRandomRead -benchtime 1x`, three runs on a 32-core AMD EPYC virtual machine.

| Concurrent 4 KiB reads | Reads a second | p50, ms |
|---|---|---|
| 1 | 9,700 to 14,400 | 0.07 to 0.09 |
| 32 | 74,000 to 95,000 | 0.3 to 0.4 |
| 256 | 71,000 to 75,000 | 3.0 to 3.3 |

With a billion IDs the default budget is 6.4 bits an ID. The first design kept 53% of a 12-bit filter in that, so 47% of lookups
would read the disk (derived): half of this disk's capacity, on the queue that every fsync shares. It also read for time-ordered IDs.

## Filters that shrink well

| Option | Absent IDs that pass at 6 bits an ID (derived) | Verdict |
|---|---|---|
| A prefix of one Bloom filter | 50% | Replaced |
| A Bloom filter sized when the run is written | 5.6% | The budget for each ID shrinks as the log grows, and `--index-memory` can change |
| A ribbon filter | 2% | Needs a solver in the merge |
| **Six independent layers of 3 bits; load as many as fit** | 5.7% | Chosen |

Each next page goes to the run in which it saves the most reads, so small runs get more layers than large ones. With 30 million IDs on a
busy machine, one run, a probe took 553 ns (411 to 519 before), an insert 243 ns (158 to 219) and maintenance 416 ns an ID (253 to 333).
The last two also include the bounds below and waiting for direct writes.

## Time-ordered IDs

Sorting runs by the ID would give order for free, but doubles the index and loses the computed page. One minimum and maximum for each run
fails as soon as one producer uses random IDs. So each run keeps a maximum for each of up to 65,536 streams, where a stream is an ID's prefix, or a UUID's version.
UUIDv7, ULIDs and `depot-17/123` then need no read in old runs even beside random UUIDs; `TestGrowingIDsNeedNoDiskRead` shows it with no filter memory.

Limits: an ID from a clock that is a year ahead disables its stream's bound in that run for a year. Streams that share a 16-bit hash share a bound, so with 9,000 prefixes
about 7% fall back on the filters (derived).

The bounds nearly invalidated the benchmark below: filler without UUIDs would have let every lookup skip the disk. One filler ID in a thousand is a random UUID.

## Pebble

The commit "Compare Pebble with the request ID index" has the program. Pebble 2.1.7 ran without its write-ahead log and with 6-bit filters on all levels.
30 million random UUIDs in 48 MiB leave the same bits for each ID as a billion do by default. Three runs on a busy machine; only the CPU time depends much on that.

| For each ID | This index | Pebble, keyed by the ID | Pebble, keyed by a 64-bit hash |
|---|---|---|---|
| CPU to generate, insert and merge, µs | 0.95 to 1.05 | 5.5 to 9.1 | 4.7 to 7.0 |
| Bytes written | 73 | 290 to 291 | 126 to 131 |
| Bytes on disk | 20.5 | 42.8 | 15.8 |
| Reads for an absent ID | 0.17 | 0.23 to 0.31 | 0.16 to 0.30 |

Wrong guess: that Pebble would always be larger. Keyed by a hash it is a quarter smaller, through prefix compression and short offsets, although that
variant ignores collisions. We keep our own index for the CPU: every voter inserts every ID, which at 400,000/s would take Pebble two to three cores.

## A billion IDs at peak load

    quorlog-chaos run --peak --indexed-ids 1000000000 'index-*' leader-killed

The builder writes a log of empty events in 66,667 segments and its index, 40 GB in all, which the five voters share through hard links. The index is evicted from the
page cache before each measurement, and a run reads 2% of it.

The first measurement preceded the shards described below, and its host took much CPU from the machine. Each figure is one run.

| Figure | Before shards, busy host | With shards, quiet host |
|---|---|---|
| Build | 150 s | 102 s |
| p99, ms | 48, 62, 33 | 16.6 |
| p99 on an empty log, run after each, ms | 50, 24; the third exceeded our time limit | 12.2 |
| The leader's disk reads, with up to 10 MB/s of scrubbing | 46 MB/s | 46 MB/s |
| Largest voter | 1.4 GB | 1.7 GB |
| Gap when the leader stops | 70 ms after SIGKILL | 15 ms after SIGTERM |
| Restart of one voter; of all five | 1.9 s; 2.0 s, as the kernel's caches were dropped | 0.44 s; 1.1 s, with a cached directory |

Network faults were not measured with this index.

## 160 billion IDs (derived)

`go test ./internal/dedup -run '^$' -bench Projection -benchtime 1x` applies the production merge policy and filter plan to run sizes.
It assumes random IDs only, and merges that finish at once. For a billion IDs it predicts 0.13 reads, and we measured about 0.14.

| IDs | `--index-memory` | Reads an append: mean, worst | Bytes written an append | Most disk in use |
|---|---|---|---|---|
| 1 billion | 1 GiB | 0.05, 0.13 | 115 | 22 GB |
| 10 billion | 1 GiB | 0.94, 1.10 | 235 | 211 GB |
| 160 billion | 1 GiB | 1.67, 2.11 | 480 | 3.3 TB |
| 160 billion | 4 GiB | 1.09, 1.56 | 400 | 3.3 TB |
| 160 billion | 16 GiB | 0.88, 1.07 | 246 | 3.3 TB |

At 70,000/s and 1 GiB that is at most 148,000 reads/s on the leader, and 34 MB/s of writes on each voter: each entry is written 23 times. That needs a local NVMe disk; the
virtual disk above would not hold it. One read at 1 GiB would need a rewrite of the whole index for each 800 million IDs, or 4 KB an append.

The first projection needed 6.3 TB, for a merge of the whole index that takes more than a day and begins again after each restart. Runs of
179 million entries or more are now split into 16 shards by hash, and each shard is merged by itself. Reads and writes stayed within 3%.
