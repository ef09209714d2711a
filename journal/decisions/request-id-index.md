# The request ID index

This is the first design. [index-at-scale.md](index-at-scale.md) replaces its filters and its extension to 160 billion IDs.

## Problem

P3 has no time window, so the leader must prove that each new request ID is absent from up to 160 billion others, at
70,000 lookups/s, in fixed memory. Almost every lookup is a miss, and random IDs have no locality.

## Options

The figures in this section are derived, not measured.

| Option | Cost | Verdict |
|---|---|---|
| A general LSM store such as Pebble, keyed by the ID | At least 44 B an ID before compression. Its background goroutines cannot run in the seeded simulator. | Measured later; see [index-at-scale.md](index-at-scale.md) |
| One hash table on disk | One random 4 KiB write an insert: 287 MB/s at 70,000/s, eight times the log | Rejected |
| Sorted runs of (hash, offset) with a page index in memory | 8 B for 255 IDs: 31 MB at 1 billion, 5 GB at 160 billion, all read at start-up | Rejected: memory is unbounded |
| Sorted runs whose page is computed from the hash | Pages are 88% full: 18.3 B an ID, plus 1.5 B of filter. No page index. | Chosen |

The hash is SipHash with a random key, because producers choose the IDs and each collision costs a log read.

Tables, pages and filter blocks all use one order-preserving mapping of the hash. So a flush sorts only short probe
clusters, a merge writes the filter as a stream in constant memory, and any prefix of a filter is a complete filter for
a range of hashes. Over budget, the largest run keeps a prefix. Folding that filter in half would save more reads at
half the memory, but is useless below about 2 bits an ID, and needs a full reload for each change of size.

Merges are tiered, four runs at a time. When the filters below some run fill three quarters of the budget, those runs
are merged into it, so that one run lacks a filter. That merge must grow the run by a sixteenth, which bounds rewrites.
Jobs advance in 256 KiB steps on a stack: one goroutine and no locks between jobs, and a flush never waits for a long merge.

## Measurements

`go test ./internal/storage/dedup -run '^$' -bench Index -dedup.ids N -dedup.memory BYTES`, on a 32-core AMD EPYC virtual machine
that other work was loading. The times are rough; the read counts do not depend on load. Runs were in the page cache.

| IDs, memory | Insert | Flush and merge | Probe | Runs read for an absent ID | Open and load filters |
|---|---|---|---|---|---|
| 30 million, 1 GiB (three runs; last two columns one run) | 158-219 ns | 253-333 ns an ID | 411-519 ns | 0.0006 | 56 ms |
| 200 million, 205 MiB: filters are 2.8 times their budget (one run) | 252 ns | 609 ns an ID | 448 ns | 0.88 | 88 ms |

Wrong guess: that the CPU would overlap the cache misses of six filters by itself, given one predictable branch for
each. A probe took 677-868 ns. A separate loop that only loads each block brought it to 411-519 ns, in three alternating
runs. The same change prefetched table slots before inserts (185-249 ns before) and set filter bits by byte
(277-393 ns before); those ranges overlap the new ones, so neither gain is established.

## Extension to 160 billion IDs (derived, default 1 GiB)

3.2 TB on disk. Two runs lack filters (160 and up to 10 billion IDs), so a lookup costs a little over two reads. Each
entry is written about 34 times, or 700 B an append. Merging into the largest run needs twice its size in free space,
and restarts from the beginning after a crash; without that space the merge is skipped and lookups read one more run.
Splitting large runs by hash range would remove both limits.

## Damage

Any damage empties the whole index. Rebuilding only the damaged run's part of the log was considered, but most bytes
are in the oldest run, so it would rarely save much. Entry pages are verified when a lookup or merge reads them; there
is no background scrub.

A lookup returns "absent before offset N" and never a plain "absent". A damaged, unverified or lagging index then needs
no special case in its callers: it reports a low N, which proves nothing.

## Retries after an outage

Confirming a hit read the whole batch and scanned its directory. That is cheap for 1% of duplicates in batches of 30 appends, and we
did not think of the case in which most appends are duplicates and batches are full. The independent audit did: repeating a 10 MB upload
made the leader read 21.8 GB, and after a power loss two benchmarks got no acknowledgement for 14 s with a working leader. Under random faults at peak load the
cluster kept every promise, but 3 million appends timed out.

| Option | Reads for 1,000 neighbouring duplicates (derived) | Cost |
|---|---|---|
| Read the batch for each | 1,000 | The collapse above |
| Store the content hash and a 128-bit ID hash in the index | 0 | Twice the index, and no longer exact |
| Cache parsed directories, and let neighbours wait for one read | 1 to 4 | An eighth more memory on the leader |

We cache. Eviction is random, because retries cycle, and a cycle slightly larger than the cache would defeat least-recently-used eviction entirely.
