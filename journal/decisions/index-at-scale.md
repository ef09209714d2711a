# The request ID index at a billion IDs and beyond

## Problem

The first measurements of the index read its runs from the page cache, which 3 TB will not fit in. So we measured the disk first:
`go test ./internal/storage/vfs -run '^$' -bench DiskRandomRead -benchtime 1x`, three runs on a 32-core AMD EPYC virtual machine.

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

### The profile

Six later pairs had a median p99 ratio of 2.3, against a target of 1.5. The runs below used a patch that is not in the repository: it reused one built index, and
omitted the final replay from each member.

**Start-up.** In a trace, the voters were still loading filters when the measurement began, through [slow huge page faults](../measurements/huge-page-faults.md). The leader read several
runs for each append, and refused appends. A rolling restart could do the same to a deployed cluster, so a voter is now ready only once its filters are loaded.

`index-restarts` waits for readiness, so it now includes that load, and five voters on one disk took 8.1 s. The leader's 256 lookup workers compete with the
reads that would make them unnecessary. With 4 workers until the filters are loaded it took 3.4 s, and 1.2 s for one voter. These are single runs, and the host withheld 3.0 and 0.2 cores.

**Steady state.** Lookups took 0.4 of the voters' 8 cores. To cancel the host's noise, one run changed the method every 500 ms. These are medians of seven such windows:

| Reads | p50, ms | p99, ms |
|---|---|---|
| Buffered, on a thread each | 4.3 | 11.1 |
| Direct, on a thread each | 4.4 | 18.6 |
| Direct, in batches through `io_submit`, with an eventfd in Go's poller | 4.3 | 10.4 |
| Direct, with 55% of them skipped | 4.1 | 8.9 |
| All skipped | 3.8 | 8.8 |

Wrong guess: that threads and wake-ups were the cost. Fewer reads gain more than cheaper ones, so the prototype with `io_submit` was dropped.
Tables had 256 MiB reserved and use 32. They now have 64, which covers a flush that stalls for 40 s at peak load, and the filters have the rest.
The leader's reads fell from 46 to 24 MB/s, of which the scrubber has up to 10.

| Pair | A billion IDs: p50, p99 ms; withheld cores | Empty log | Ratio |
|---|---|---|---|
| 1 | 3.5, 9.3; 0.16 | 3.8, 14.7; 0.43 | 0.63 |
| 2 | 4.4, 15.5; 0.70 | 5.9, 54.9; 1.70 | 0.28 |
| 3 | 4.8, 13.7; 0.97 | 3.8, 15.0; 0.06 | 0.91 |

A ratio under 1 only shows that the index now costs less than this machine's noise. An unpaired run with the index, at 0.05 cores, had 2.8 and 6.1 ms.
Single runs with the index had gaps of 9 ms for `leader-fsync-stalls`, 21 for `leader-disk-hangs`, 102 for `leader-killed` and 926 for `leader-pauses`.

## A failover with too little memory

In the [audit](../bugs/audit.md), with 170 million IDs and `--index-memory 128MiB`, failovers were followed by 6 to 42 s of reduced throughput. We killed the leader at peak load with those sizes.
`leader-killed` cannot show the effect as it is, because its voters share the index files and so one page cache. A patch that is not in the repository set the memory,
loaded the index into the cache, counted reads, and omitted the final verification.

| Memory; the new leader's cache | Index reads a second before the kill | Thousands acknowledged in each of the next 8 s | p99 in those, ms |
|---|---|---|---|
| 128 MiB; warm | 99,000 | 68 to 72 in three runs | 49, 62, 32 |
| 128 MiB; evicted just before the kill | 99,000 | 33, 41, 41, 49, 50, 46, 63, 61 | 6,837 |
| | | 31, 29, 41, 52, 55, 55, 60, 63 | 7,453 |
| | | 48, 45, 50, 65, 65, 67, 78, 78 | 4,083 |
| 128 MiB; its first read of each page limited to 8,000 a second | 99,000 | 10, 6, 5, 6, 5, 4, 5, 4 | 10,346 |
| 1 GiB; the same limit | 130 to 190 | 70 to 71 in three runs | 27, 26, 19 |

So cold reads suffice to explain it; we did not measure the audit's disks. Each append took 1.4 reads, of 4 to 8 µs from the cache, and of 1.1 to 4.3 ms on average without it.
Their share of the leader's CPU profile rose from 11% to 47%. Runs are written past the cache and only the leader looks IDs up, so its successor starts cold, and recovers as it reads the 3.5 GB page by page.

We did not make every voter keep its runs in the cache. That takes 164 bits of memory an ID, where 12 bits of filter remove nearly all reads. With the default memory, filters are this small only once
the index has 50 GB (derived), which the cache of a machine with 4 to 8 cores does not hold. Its disk must then sustain the reads under any leader.

The product's fault was that nothing showed the dependence before a failover. The leader's status now warns, and names the missing memory, when it measures 0.1 reads an append and
a quarter of the machine's memory would remove them. It measures instead of deriving, because time-ordered IDs need no reads. A cluster that ignores the warning is as slow as before.

**The gap of 971 ms in `leader-pauses`** did not recur. We used 170 million IDs, an evicted cache and 227 MiB, which leaves the same bits for each ID as a billion have by default, and took 0.14 reads an append.
In three alternating pairs of runs, nine pauses had gaps of 898 to 901 ms with the index, and 900 to 923 ms on an empty log. The index does slow the backlog after a pause:
p99 was 1,135 to 1,264 ms, against 972 to 994. The next section repeats it with a billion IDs.

## A billion IDs with the pool of open files

We measured `8c05549`. A patch that is not in the repository reused one built log. To save disk space, its sealed filler segments and their sparse indexes were on tmpfs,
so the scrubber's reads of them did not reach the disk, and restarts may be faster than otherwise. The 20 GB request ID index and all new segments were on the disk, and the index was evicted before each run.

| Pair | A billion IDs: p50, p99 ms; withheld cores | Empty log | Ratio |
|---|---|---|---|
| 1 | 6.3, 16.1; 0.22 | 5.3, 15.7; 0.15 | 1.03 |
| 2 | 6.0, 15.6; 0.29 | 3.5, 8.6; 0.03 | **1.82** |
| 3 | 3.4, 7.9; 0.02 | 3.4, 8.0; 0.02 | 0.99 |

Pair 2 misses the target of 1.5; the host became idle between its runs. The largest voter had 1.9 GB, and 2.1 GB after 30 pauses. One voter restarted in 1.4 s, and all five in 3.2 s.
Single runs had gaps of 82 ms for `leader-killed`, 298 for `leader-host-vanishes`, 14 for `leader-terminated`, 11 for `leader-disk-hangs` and 907 for `leader-pauses`.
No append failed, and the oldest ID was a duplicate in every run. We did not repeat the other `leader-*` scenarios.

### Where the time goes after SIGCONT

A temporary build logged when each stage of the leader first ran after a pause of 900 ms.

Wrong guess: that the first batch waits for the backlog's lookups. Only an append that passes a filter waits for one, and the first batch was usually built within 2 ms.
The gap is usually 901 ms, because a reply was under way at SIGSTOP. Otherwise the first reply needs the sequencing goroutine, a delivery goroutine and a write,
and each competes for the leader's eight threads with 600 connections that read a backlog of 63,000 appends. In the gap of 947 ms, a batch committed 10 ms after SIGCONT, the sequencer saw that
at 27 ms, and a producer at 47. Single calls of `Submit` took 2 to 8 ms for most steps of over 4,000 appends, and one took 51.

| Log; change | Pauses | Gaps over 920 ms | ms from SIGCONT to acknowledgement 1,000: median (worst) | To 60,000 |
|---|---|---|---|---|
| Empty | 20 | 922, 925, 935 | 38 (81) | 159 (190) |
| A billion IDs | 34 | 922, 923, 934, 939, 947 | 103 (179), of 13 pauses | 329 (403) |
| The same; the sequencing goroutine yields to a delivery before it submits over 2,048 appends | 10 | None | 93 (123) | 348 (378) |
| The same; it also applies commits after each 2,048 appends | 10 | 924, 938 | 87 (124) | 354 (431) |

The two trials alternated with ten of the unchanged pauses in one run. The second includes the first and still had long gaps, so neither shows a gain, and both are removed.
Long gaps are as frequent on an empty log. The index doubles the time for which the threads are saturated, also in the three pauses that shared the empty log's idle host (240 to 300 ms).
One unchanged pause delivered its first new commit after 103 ms, and only a reply that was under way hid that. We infer that the 971 ms was such a pause without one, so it can recur.
A bound would need commits and replies to take priority over reading, for example by limiting the connections that read at once. That is untried.

## 160 billion IDs (derived)

`go test ./internal/storage/dedup -run '^$' -bench Projection -benchtime 1x` applies the production merge policy and filter plan to run sizes.
It assumes random IDs only, and merges that finish at once. For a billion IDs it predicts 0.06 reads, and we measured about 0.05.

| IDs | `--index-memory` | Reads an append: mean, worst | Bytes written an append | Most disk in use |
|---|---|---|---|---|
| 1 billion | 1 GiB | 0.02, 0.06 | 115 | 22 GB |
| 10 billion | 1 GiB | 0.90, 1.09 | 207 | 206 GB |
| 160 billion | 1 GiB | 1.59, 2.09 | 464 | 3.3 TB |
| 160 billion | 4 GiB | 1.08, 1.52 | 409 | 3.5 TB |
| 160 billion | 16 GiB | 0.88, 1.07 | 245 | 3.3 TB |

At 70,000/s and 1 GiB that is at most 147,000 reads/s on the leader, and 32 MB/s of writes on each voter: each entry is written 23 times. That needs a local NVMe disk; the
virtual disk above would not hold it. One read at 1 GiB would need a rewrite of the whole index for each 800 million IDs, or 4 KB an append.

The first projection needed 6.3 TB, for a merge of the whole index that takes more than a day and begins again after each restart. Runs of
179 million entries or more are now split into 16 shards by hash, and each shard is merged by itself. Reads and writes stayed within 3%.
