# The request ID index in the archive, and checkpoints

## Problem

The index took 20.5 bytes of every voter's disk for each append, for ever: 18 TB after ten years and 900 billion IDs. A replaced voter copied all of it before it voted, and
a restore read every archived event to rebuild it. The targets were 4 bytes an ID, one disk read for a new ID, and the archive for at most one new ID in a million.

## Who builds the archived runs

| Option | Verdict |
|---|---|
| Upload a voter's own runs | Each voter has its own hash key, and an entry has no ID to hash again. Only that voter could ever extend them. |
| Every voter merges its own summary of 60-bit hashes | It has one read at any size. But 60-bit hashes fit 4 bytes only from a billion IDs on, a match does not say which run to read, and at 900 billion each 300 million new IDs rewrite 2.5 TB (derived). |
| **One voter derives runs from the archived log, and all download the summaries** | Chosen. Migration is the ordinary path from batch 1, and the same replay gives the replicated state at the same position. It reads the log once more. |

Nothing is overwritten, every object is read back, and a conditional write of one key admits one writer, so a kill leaves only unused objects. The hash key is in the checkpoint's object
and not in the replicated state, because clients receive control batches.

## The summary

Only the 400-million row and the sizes are measured; the rest of this section is derived.

| Option | Bits an ID | Problem |
|---|---|---|
| Elias-Fano fingerprints alone | 22 | Every random ID reads the disk, where the local filters had avoided 99.7% of the reads up to 440 million IDs |
| The same, with a filter derived in memory | 22 | A restart decodes up to 8 GB before it is ready |
| The same, with three stored filter layers | 32.6 | Too large, and each run passes 1.3% |
| **Five stored layers, and 13-bit fingerprints** | 30.9 | Chosen |

The filter and the fingerprints use independent bits, so their false positives multiply: 8 in 10,000 times 1 in 8,000. After a match of the fingerprint, a lookup reads the layers that memory lacks. That is the
only case with a second read in a run. A page picks its own remainder width, so none overflows; a fixed width needed 6% of slack. The existing code loads, balances and evicts these filters.

`BenchmarkArchivedIndex` with 400 million IDs, 1 GiB and 30 million lookups had 3.856 bytes an ID, 0.0034 reads an ID, and 8 matches (0.27 in a million). Its run with 4 billion exceeded our limit of 70 s.
`docs/archived-index.md` has the projection. **One read is missed at ten years:** 1.9 with 1 GiB, 1.08 with 16 GiB and 0.87 with 64 GiB. Ten years take 3.5 TB on each voter.

## Peak load: a miss

`scripts/bench-history DIR N 30 600 --rate 70000 --duration 12s --keys 1000000 --topics parcel-scans,payments`, alternating, on a 32-core virtual machine.
Its disk held 2.83 billion IDs and not 4. The summaries were evicted before each run. "Wait" is how long the machine's CPUs waited for their host.

| Pair | Empty log: p99, wait | 2.83 billion: p99, wait | Disk reads |
|---|---|---|---|
| 1 | 114 ms, 143 s | Overloaded: 39,000/s, 88,660 failed; 111 s | 314,000 |
| 2 | 37 ms, 61 s | Overloaded: 41,000/s, 108,555 failed; 140 s | 312,000 |
| 3 | 51 ms, 92 s | 113 ms, none failed; 4 s | 343,000 |

The target was 1.25 times. Every log was verified. An append costs 0.41 cold reads, or 28,000 a second, on the virtual disk that all five voters sync to. We infer that this disk is the limit, and did not profile it.
No Bloom filter does much better with under 3 bits an ID. The remedies are 12 bits of `--index-memory` for each ID, or IDs that grow with time. We measured neither at this size.

### The profile, and a second design

With `ARCHIVE_PARENT=/dev/shm`, the same machine holds 4 billion IDs. The runs below took 10 s without TLS, and alternated on a quiet host, where the CPUs waited 1 to 9 s in each. All were verified, and no append failed.

| Lookups | Stored a second | p50, ms | p99, ms | The disk's reads a second; their mean, ms |
|---|---|---|---|---|
| None: an empty log | 70,000 | 4.8, 4.2, 4.2 | 11.8, 12.4, 10.3 | |
| One blocking read on each of 256 workers | 57,000, 61,000, 65,000 | 944, 926, 454 | 4,373, 3,105, 1,703 | 35,000 to 39,000; 0.2 to 0.6 |
| **A worker starts the reads of up to 32 lookups, and then reads them** | 70,000 | 11.9, 8.1, 8.4 | 54, 23, 29 | 43,000; 0.3 to 0.5 |

**Wrong guess: that the disk was the limit.** It answered in 0.3 ms, while the five voters used only 4 of their 8 CPUs. A read holds one of the runtime's threads until that is handed over, and 36,000 reads of 0.3 ms
are 11 threads, so we infer that commits waited for a thread. The second design starts each read with `POSIX_FADV_WILLNEED`, and the voters then used 6.3 CPUs. An earlier prototype with `io_submit` had gained nothing, at a tenth of the reads.

**The p99 is still 2.5 times that of an empty log, and the target was 1.25.** An append costs at most 0.62 reads, which meets the target of one. Lookups take 1.1 of the leader's cores, 0.7 of it to start the reads,
at 16 µs each on this virtual disk. With 2 bits of memory for each ID, no filter passes less than a quarter of the new IDs. Not built: one system call for each group, which would notify the device once,
and lookups on the other voters, whose filters together would have 10 bits an ID at the price of a round trip.

### Where an append waits, and a third design

A temporary switch changed the leader's method between runs of 4 s on one cluster with 4 billion IDs, at peak load without TLS. The summaries were evicted before each run.
**The host withheld about 12 of the 32 CPUs throughout,** so only the comparison within a column means anything. Every run was verified.

| Lookups | p50, ms | p99, ms | The disk's reads a second; their mean, ms |
|---|---|---|---|
| None: the archived runs are ignored | 99, 109, 87 | 262, 327, 254 | |
| The workers run, and skip their reads | 106, 135, 253 | 244, 390, 699 | |
| The workers read, and no append waits for them (unsafe) | 129, 172, 148 | 369, 512, 421 | 9,500 to 12,200; 2.4 to 2.7 |
| **Unchanged** | 1,529, 1,608, 1,846 | 5,756, 6,669, 7,598 | 17,800 to 18,300; 2.3 to 3.0 |
| A block's lookups end before the block enters the sequencer | 4,801, 6,344, 6,488 | 10,384 or more; 1,664 to 21,992 appends failed | 12,800 to 15,100; 0.7 to 1.8 |

- **Appends wait for the disk.** On this host it served 18,000 reads a second, where the load needs 43,000. The detour through the workers is a small part.
- **No overlap with batching or replication can meet the target.** The third row is the bound of every such design. With only a quarter of the reads done, its p99 is 1.4 to 1.7 times the first row's.
- **The last row is the third design,** which keeps blocks whole and wakes the sequencer less. Each connection then has one block's reads in flight, which is too few.
  The commit "Look up a block's request IDs before its submission" has it, and the next one removes it.

One system call for a group of reads was measured by itself, in a C program with cold summaries, two runs each:

| Groups of 32 reads | CPU time for each read, µs | Verdict |
|---|---|---|
| `POSIX_FADV_WILLNEED`, then `pread` | 8.2, 8.1 | Kept |
| One `io_submit` with `RWF_NOWAIT`, then `pread` | 8.8, 9.3 | No gain. Wrong guess: that notifying the device is the cost. |
| One `io_submit` with `O_DIRECT` | 4.7, 4.4 | It saves 0.15 cores, and no read. A voter with spare memory would lose its page cache, which can hold the 8 GB of fingerprints. Destroying the context took 51 ms, which a killed leader's exit would add to a failover. |

Only fewer reads help, and 1 GiB leaves little room. These figures are derived for the generated runs, and none was built:

| Filter in memory | Reads for a new ID |
|---|---|
| Today: a prefix of a layer's blocks | 0.69 |
| Half of every block of that layer, which needs no new format | 0.62 |
| A ribbon filter, which needs one | About 0.4 |

### Ten years

Ten years are 900 billion IDs. This is an **extrapolation** from two measured sizes, with 1 GiB of index memory:

| | 400 million | 4 billion | 900 billion, extrapolated |
|---|---|---|---|
| A voter's disk, at the 3.856 bytes an ID that the first size measured | 1.5 GB | 15 GB | 3.5 TB |
| Reads for a new random ID | 0.0034 | At most 0.62 | 1.9, by the merge policy |
| `restore` | 5.3 to 6.3 s for 300 million | 68 s, in one run | 4 to 5 hours |

At ten years, peak load with random IDs so needs 130,000 reads a second and about three cores for them. Ordered IDs need none.

## Restore, fork and replacement

Archives from `go run ./internal/testing/history`, in a local directory, with three voters on six cores. Seconds, three runs each.

| History | `restore` | Without the checkpoint, one run | `cluster fork` | A wiped voter votes | It is ready |
|---|---|---|---|---|---|
| 2 million events | 0.11, 0.14, 0.13 | 2.0 | 0.35, 0.37, 0.35 | 0.42, 0.28, 0.22 | 0.42, 0.28, 0.23 |
| 20 million events | 0.64, 0.45, 0.59 | 18.3 | 0.45, 0.39, 0.40 | 0.39, 0.25, 0.16 | 0.95, 0.82, 0.78 |
| 30 million IDs | 0.71, 0.59, 0.59 | | 0.47, 0.42, 0.52 | 0.32, 0.19, 0.23 | 1.04, 1.12, 1.13 |
| 300 million IDs | 6.31, 5.27, 6.06 | | 0.49, 0.47, 0.53 | 0.25, 0.31, 0.28 | 3.66, 3.66, 3.64 |

The local window was nearly empty. A restore of 2.83 billion IDs took 62 s. It still grows by 20 ns an ID, because it copies the summaries: **5 hours for ten years, extrapolated,** against 20 days before. Without them
the new cluster would start sooner, and then need the archive for every append. It also lists the archive, and reads the objects after the checkpoint.

Those archives had no latency, which hid that a summary was copied in serial reads of 2 MiB. Eight are now in flight. A `restore` of 200 million IDs, alternating on six cores, took these seconds:

| Archive | Serial | Eight reads |
|---|---|---|
| A mock bucket with 50 ms of latency | 22.8, 23.3, 23.3 | 6.0, 6.1, 5.5 |
| A directory in memory | 2.2, 2.9, 3.2 | 2.2, 2.1, 2.5 |

From such a bucket, ten years would have taken 29 hours, and now take at most 7, both extrapolated. A replaced voter uses the same code, at its paced rate. It needs a link of 9 Mbit/s to end eight reads within their timeout.

With 321 MiB of log in the local window, three wipes of one voter gave these seconds. Only its readiness grows with the history, by the download of the summaries.

| History | It votes | It is ready |
|---|---|---|
| 40 million IDs | 0.58, 0.57, 0.49 | 1.79, 1.10, 1.28 |
| 400 million IDs | 0.71, 0.50, 0.59 | 3.57, 2.95, 3.09 |

## Kills during a migration

A script that is not in the repository upgraded five v0.3.0 voters with 200,000 random IDs. From the rise of the feature level on, it killed the leader, another voter or all five about once a second,
while a client sent new IDs and retried old ones. Four runs had 6 kills before the first checkpoint, 17 between that and the deletion of the last old run, and 12 afterwards.
All 51,600 answered retries got their original offsets, and each archive passed `archive verify`.

## Hazards that we found

- A checkpoint must drop only the IDs that its own state has trimmed. With the writer's later trim, a restore that ends before the trim's record would store those IDs twice.
- Local runs stay until their events have left the window, although a checkpoint covers them sooner. Otherwise the retries after a depot's outage would each read the archive.
- A restore with a `--source` still reads the archive from that source's start, because the source may be the last copy of a damaged object.
- The archived-index tests passed, and the existing outage cases, run with a checkpoint for each 20 events, then showed that idle ordered producers stopped during an outage: their `after` had been checked by the 64-bit hash.
  A summary's match then counted beside the sender's statement that the append was acknowledged, and [now the statement alone does](acknowledged-predecessors.md). A Kafka producer on a new connection states no such thing, and still waits.
- A scan of an archive that began after a trim looked for batch 1. The generated history found that.
- A timer in memory for replaced objects would never expire under weekly restarts, so a directory's name has its time.
