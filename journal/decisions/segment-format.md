# Segment format: torn writes, damage and start-up

## Problem

A voter must tell three things apart from bad bytes alone: a torn write (truncate), damage to committed data (repair
from a peer) and damage to data that may be uncommitted (report a loss). It must do so with one write and one fdatasync
a group, and open 4 TiB in about a second.

## Where the synced position lives

These options were compared by reasoning; only the last was built.

| Option | Cost | Why not |
|---|---|---|
| A field in the file header | A second write and disk seek in every group | Doubles the I/Os of a commit |
| A trailer that the next group overwrites | No space | A torn group can destroy the old trailer and lose the new one |
| A header for each group | About 40 B a group | Positions depend on how a voter happened to group batches, so repair must reflow the file and replicas cannot share segments |
| **A header for each batch** | 40 B a batch: 0.06% of a 64 KiB batch, about 6% of a batch of one 522 B event (derived) | Chosen |

File names and positions now depend only on the batches and the segment size. Repair is "copy the file, overwrite the
records, rename", and sparse indexes stay valid.

The record header also holds the previous batch's term and timestamp. The typical damage near the tip hits batch N
while batch N+1 says "committed through N", and the committed tip must then be described without reading N.

A salt in each record prevents this: after a torn write the scanner searches for the next record, and finds one that a
producer forged inside an event. The salt derives from the boot ID. A cache has none, so it never searches.

A torn gap is truncated even if a later record of the same write reports it committed. Listing it as damage would be
safe, but after a cluster-wide power loss a voter could wait for batches that no peer yet knows to be committed.

## Start-up

A file's name holds the whole tip before it. Lookups by index, offset and time are binary searches in memory, and a
skipped sequence number reveals a missing file, so opening lists one directory and scans the uncommitted tail. A
manifest would be one more file to keep consistent through rolls, truncations and repairs.

A new segment is written and synced under a temporary name. A roll therefore takes up to three syncs, but a named
segment always has a durable header and first record, which removes the ambiguous case of an empty last file.

## Rough figures

`go test ./internal/storage/segment -run '^$' -bench . -benchtime 0.5s`, three runs, ext4, on a 32-core machine with a load
average of up to 200. They show orders of magnitude only.

| Operation | Range |
|---|---|
| Append of 64 KiB | 0.75 to 1.2 ms |
| The same, starting a new (64 KiB) segment each time | 2.5 to 5.0 ms |
| Open with 65,536 one-batch segments, warm directory | 190 to 205 ms |
| Cold history in reads of 4 MiB, one reader | 400 to 520 MB/s |

At 70,000 appends/s a roll happens about every 1.7 s (derived). History reads do not overlap the disk with checksums,
because readahead is off: pages read ahead would stay in the page cache. Not tried: preparing the next file ahead of
the roll, direct I/O, and a cold directory at start-up.

## Wrong guesses that tests found

- "Intact records before a missing end are good." An old version of a sealed file, from before a truncation, passes
  every checksum, and was served. Now a file that does not reach its successor's tip is trusted only as far as its
  sparse index confirms its end, or its own batches prove commitment.
- "A sparse index file shows that a segment was once sealed." A replica built from hard links has no index files, and
  modified the shared last segment. The link count now decides.
- "Repair can always start a new file where the size limit says." After the segment size was lowered, the old file still
  held records beyond that point and then looked like another chain.

## A stale sparse index

`TestCrashAtEveryOperation` failed once, with an intact batch reported as damaged. A truncation had reopened a sealed segment, a smaller batch then fitted into it,
and a power loss restored the index file from before the truncation, whose removal is not synced. That index was valid for a prefix of the segment.
Syncing the index directory would cover only this path, so the reader checks instead: an index that ends early is rebuilt if an intact record follows its end.

Five thousand runs of the cache's property test found the same kind of fault: a power loss restored a removed cache segment beside its replacement, and the
follower refused to start. It now keeps one of the two.
A restored file that starts inside its replacement still turns the replacement into a hole, which costs only cached data.
