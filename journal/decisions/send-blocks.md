# The memory of a send queue

## Problem

Budgets charge a connection for its queued bytes. The queue copied small parts into one growing buffer, and took any pooled buffer of up to 1 MiB for its first frame.
In a heap test, each of 100 stalled connections with 1,000 queued bytes held 885 KB, whether the buffer came from its own burst or from another connection's.

## Options

| Option | Result |
|---|---|
| Charge the buffer's capacity | A small reply would wait for 1 MiB of budget. Not built. |
| Pools by size | Does not help a connection that stalls at the end of its own burst. Not built. |
| **Blocks of fixed sizes, returned as they are written** | Under 72 KiB in the same test, and no block on an idle connection |

The first block has 2 KiB and later ones 32 KiB, so 100,000 connections with one reply each do not take 3 GB. A burst is now written from several blocks in one `writev`,
and is no longer copied as its buffer grows.
