# The index's maintenance at two million IDs a second

## Problem

Flushes and merges took 524 ns an ID on one goroutine, 385 of it CPU, at 30 million IDs. Near two million a second the merges fall behind, and each probe then checks up to 32 runs.

## Options

| Option | Verdict |
|---|---|
| Split every flush into the 16 hash shards | Not built. It multiplies the files and their syncs by 16, and each probe's loop too. |
| Write ranges of one run in parallel | Not built. An overflowing page and a filter page cross any boundary, so it needs a new format. |
| **Advance the existing jobs in parallel once the backlog is 3** | Chosen. Each tier costs about 160 ns an ID, and large runs are already merged by shard. A voter that keeps up behaves as before. |

`TMPDIR=/dev/shm go test ./internal/storage/dedup -run '^$' -bench Sustained -benchtime 1x -dedup.ids 30000000`, on six cores:

| Threads | Million IDs a second | Most runs for a lookup |
|---|---|---|
| 1 | 2.46, 2.44, 2.50 | 32 |
| 4 | 3.48, 3.59, 3.50 | 16 |

`Insert`, at about 300 ns on its one goroutine, is now the limit. On a disk that other work was saturating, one thread reached 0.96 million with 60 million IDs.
The archived index is still merged by one goroutine, at a paced rate. A sustained 700,000 a second outruns it (derived), and the local runs then stay longer.

`ProbeAll` hashes 32 IDs, loads all their filter blocks, and only then tests them, under one lock. We did not measure it by itself.
