# An index of keys

## Problem

"Everything that happened to parcel X" scanned the log: 3.4 s at 6 million events, and over an hour for a month. The target was a p99 of 20 ms on 100 million
events at peak load, with a design that still works for 160 billion. A follower has a bounded disk and no keys for the archive, and can lose its disk at any time.

## Structure

These options were calculated for a year of 160 billion events and 13 billion keys. Only the last was built.

| Option | Cost | Result |
|---|---|---|
| A Bloom filter for each archive object | 1.5 million filters for each lookup | Rejected |
| An ordinary LSM tree on each follower, as for request IDs | 1 TB on each of 30 followers. Its files depend on the timing of merges, so followers cannot share or repair single ones. | Rejected |
| Each event points to its key's previous one | A table of all keys on the commit path, and one archive round trip after another | Rejected |
| Sorted runs over fixed ranges of offsets, with their fences in the archive too | 74 requests in two round trips | Rejected |
| The same, with the fences on each follower | 0.5 GB on each, and 37 requests in one round trip | Chosen |

Fixed ranges make a run a function of the log. That one property replaces a manifest, a lease for uploads and a protocol for repair: a follower computes the name
of what it lacks, and takes those bytes from anyone. The name has the chained checksum of the range's last batch. A cluster ID would have accepted the runs of a fork, and
rejected the valid ones after a restore.

The price is a search of every run, 27 to 40 at 100 million events. With a cold page cache that takes 2 ms in all. A frequent key needs no special case, because the
fences have offsets as well as hashes. Entries take 7.6 bytes if all keys differ, and 5.9 in the benchmark. Building the smallest run takes 290 ns for each event.

## The lookup's time

`BenchmarkKeyLookup` with 100 million events at peak load, for keys of 1 to 50 events. The log was filled in bulk, so a batch has about 130 KB and 2,000 events. Each row is one run
and includes the earlier rows that were kept. The first row's events were more compressible.

| Change | p99 through a follower's HTTP API, ms | Go client, ms |
|---|---|---|
| Read 16 batches at once, and then scan them like any filter | 40 | 21 |
| Parse only the candidates' appends; keep small runs' fences in memory; no readahead; do not repeat the lookup after the leader has confirmed the end | 26 | 20 |
| Read 64 batches at once (not kept) | 27 | 19 |
| 16 threads on the follower instead of 4 (not kept) | 26 | 19 |
| Decompress each batch in the goroutine that read it, into a pooled buffer; ask the leader for the end during the lookup | 15 | 13 |

We expected more parallel reads to help. They did not, probably because the disk served 11,000 to 19,000 reads a second at any depth. The time was in the alternation: the disk was idle
while a group was decompressed, and each group allocated 2 MB.

The repeated lookup was a surprise. A follower confirms a page that reaches its end with the leader, and read again if the log had grown. At peak load it always has.

Gateways and voters stay at about 25 ms. A gateway waits 2 to 7 ms for the offsets, because the follower must first receive the batch that proves their common history, and it then
fetches each batch over the network. A key with 250 events in as many batches takes 50 ms anywhere. Storing events again in key order would remove those reads, and double the storage.

## The cost for everything else

Thirty followers of one thread each, on 5 CPUs of one machine, at 70,000 keyed appends a second:

| Variant | CPU seconds of a follower in a run | Follower lag p99, ms |
|---|---|---|
| No index | 0.72 and 0.75 | 7 and 11 |
| All index; flushes at 32 MiB/s | 1.26 | 132 |
| All index; flushes after a random delay and at the rate that the log needs; smaller sorts | 1.22 and 1.29 | 67 and 63 |
| No index, in shorter runs | 0.66 to 0.67 | 8, 11 and 12 |
| Two of the 30 index, in shorter runs | 0.69 to 0.70 | 9, 9 and 23 |

Fixed ranges make all followers flush at the same instant, which we had overlooked. Spreading that out did not suffice, because each follower also decompresses every event. That is 5% of a core on
its own machine, and too much for 30 on 5 CPUs. `--no-key-index` is the switch, and `dev` uses it.

The p99 of appends was 9, 13 and 38 ms with two indexes, and 8, 18 and 20 ms with none. The machine was too noisy to resolve a difference of 10%.
