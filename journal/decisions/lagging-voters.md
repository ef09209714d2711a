# Voters behind the local window

In the [hour at peak load](../bugs/audit.md), two lagging and two replaced voters never recovered. A checkpoint was the only way across the gap between a voter's
log and the others' disks. It needed space for a second index, and was useless once the sources removed another segment. Receivers therefore asked the sources
to hold their segments, which a source that is short of space cannot do.

The goal: a voter whose disk fits one index and the local window recovers by itself under load, whatever space its sources have.

## Options

| Option | Result |
|---|---|
| Reuse the runs of the voter's own index | Not built. Each voter has its own hash key and merges, so only a second copy from the same source would gain. |
| Always replay from the archive | Not built. It fails while the archive is down, and an event is about 15 times as large as its index entry. |
| Only delete the index before a copy | Not built alone. It solves the space, but every checkpoint can still expire. |
| **Replay a gap that is smaller than the index, and any gap after a checkpoint. Otherwise delete the index and copy.** | Below |

Sources already served a catch-up from the archive, so the replay needed only the decision. Holds are gone: a source removes a segment only just after it has found
its objects, so while the archive works the gap can be replayed, and while it is down no checkpoint expires.

Deleting is safe because the index is derived, and an empty one proves no request ID absent, so that voter orders no append. The segments that it deletes are
committed, and a peer has already removed them as archived. The end of its log, which decides votes, does not move.

Abandoning a replay discards the index, and changing the source discards the copy. Each waits first for as long as copying those bytes again would take at 50 MB/s.

## Results

`quorlog-chaos run 'archive-small-disk-*' --seed 1` has an index of 410 MB, 352 MiB free on two voters, and 12 MB/s of appends while they recover.
These are single runs on a machine with other work, so the times show only that recovery ends. In earlier runs, at a load average over 200, a replacement took 11 to 13 s.

| Scenario | Before | After |
|---|---|---|
| `lagging` | One of the two voters had a full disk after 60 s | 17 s |
| `briefly-lagging` | Not recovered after 60 s, with a larger gap | 3 s by replay of 80 MiB; 6 to 13 s with the larger gap |
| `outage` | Not recovered after 60 s | 26 s, of which 23 s are the wait for the archive |
| `replacement` | Each voter copied the index again and again; one began its fourth copy at 60 s | 2 s |
| `filled` | Not recovered 28 s after the uploads had ended, when we stopped the run | Recovered before the uploads ended |

A replay's rate, through three sources on loopback with a delay added to each read of the archive (before the fix below, which shows that the last column was no lower bound):

| Delay | Batches of 18 KB | Batches of 1 MB among small ones |
|---|---|---|
| 20 ms | 426 MB/s | 60 MB/s |
| 100 ms | 149 MB/s | 33 MB/s |

## What the first version missed

- A disk that fills during an outage of the archive cannot store the later record that would let retention free it. The voter now removes what a peer has removed.
  Without that change alone, `filled` had not recovered 25 s after the uploads.
- A fast replay could fill the disk, and retention needs space to flush the index. The replay now waits while removable segments take half of the spare space.
  This is derived: `briefly-lagging` also passes without it.
- The gap's estimate uses the size of recent events. With a slow archive, a later estimate made both voters discard their indexes near the end of a replay. The choice is now made once.
- A voter could catch up by other means after an interrupted copy, and would then have rebuilt its deleted index from the whole archive (derived). A copy that has begun now continues.

`filled` was itself wrong three times. It first killed two more voters while the full ones had only committed in memory. It then required free space while the archive still had a backlog.
Its third form passed on the old code, because the record fitted the voters' 384 MiB of backlog in memory.

## The independent check

A second reading, by a model that had not written the change, found no schedule that breaks P1 to P5, H11 or H12. Running it found one that never recovers.

### A slow archive

`briefly-lagging` had failed twice with 100 ms added to each read of the archive, and its gap had then been shrunk to 80 MiB. With that delay and 208 MiB it failed again, for two separate reasons.
Each row is one run.

| Delayed reads | Window | Before | After |
|---|---|---|---|
| Only those of batches | 32 MiB | Ever further behind: about 9 MB/s on average, against 12 | Recovered in 11 s |
| All | 32 MiB | The same, at 1 MB/s for the last minute | Caught up in 15 s, but **still fails** with "the disk is full" |
| All | 128 MiB, so a gap of 400 MiB | Not run | Recovered in 20 s |

The warning is correct. Objects of 8 MiB were uploaded at 8.4 MiB/s while the log grew by 12, so the unarchived log filled the disks.

The slow replay was a fault in `feedplan.Reassembler`. Batches of 1 MB far ahead filled its 32 MiB, and one query at a time then fetched the many small batches before them.
A test that answers all queries once in each round trip reproduces it. These figures are for 192 MiB in which one batch in 80 is large:

| Option | Round trips | MiB read | Peak MiB buffered |
|---|---|---|---|
| Before | 562 | 193 | 42 |
| Take the mean batch over 8 MiB (our first guess at the cause) | 298 | | |
| Do not split the last query that fits | 181 | | |
| Exempt the first half of the queries from the bound | 99 | 193 | 86 |
| **Let the first quarter of the queries evict later results** | 45 | 272 | 42 |
| That, with the longer mean | 33 | 227 | 45 |

Eviction reads up to about 40% more of an uneven log. It changes no query of a log with only small or only large batches. We left out the longer mean,
which took 21 round trips instead of 8 when large batches followed small ones.

### The scenarios

- All of them resent old request IDs to whichever voter led, which could be the one that never lagged. Each recovered voter now leads in turn, and also finds IDs from the rest of the log.
- `briefly-lagging` now has the gap of 208 MiB.
- `lagging` requires neither route. With its gap, voters replayed in both runs that we inspected, so only `outage` was certain to delete an index.
- `interrupted` kills a receiver and then a source during a copy, and runs in CI. `gap-closed` kills a receiver, and closes its gap before it returns.
- `filled` is strict enough: without `freeFullDisk` it fails, because a voter replaces its index. `gap-closed` fails if a begun copy does not continue without a gap.

## The drain before an installation

An audit saw 6 s between the end of a copy and the reopening. We reproduced it with three voters: one is killed as a lagging one returns, and four HTTP clients use the lagging one.
The drain waited for appends, which needed this voter for their quorum. It also waited for reads, which needed its suspended catch-up, and would have done so with a quorum too.

| Seconds, in three alternating runs | Before | After |
|---|---|---|
| From the voter's start to a commit, with appends | 5.09, 5.10, 6.20 | 0.21, 0.25, 0.26 |
| The same with reads | 5.36, 5.40, 5.49 | 0.26, 0.27, 0.28 |
| From SIGTERM to the exit of a gateway or a replica without a quorum, with appends that are 1 s old | 4.02 to 4.03 | 1.51 to 1.52 |

A restart now closes the uplink and interrupts reads after 100 ms, so that every request still gets its correct outcome, and closes connections after 500 ms.
SIGTERM waits 1.5 s, to outlast a failover, and closes the uplink only without a quorum. A leader in a commit stall still waits for its own clients' appends (derived).

## A replay that is slower than the log

| Rule | Result |
|---|---|
| Copy if the rest of the replay would take longer than a copy at 50 MB/s | Not built. On a slow link, it would abandon the replay after every copy. |
| Copy if the gap grows | Dropped. Sources that remove a backlog enlarge the gap of a replay that is gaining (derived). |
| **Copy if the gap and the lag both grow for as long as a stall may last, and the gap would take that long again** | Below |
| Also end a checkpoint inside its source's window | Not built. A base would no longer prove that a voter has found those objects in the archive. |

We added 1 s to each read of archived batches in `lagging`, for one run each at a load average over 200. Before, the first voter had not caught up after 60 s, and neither began a copy.
Now both began one after 24 s, and had caught up after 33 s. We ended that run during its final replay of the log, which the delay slows too.

## Limits

- A voter that cannot replay from a checkpoint's base as fast as the log grows repeats its copy until the load falls.
- The gap's estimate is far too low when small events follow large ones. Both routes recover, so this costs only time.
- If the archive fails between the last pass of a copy and the end of its replay, and stays down, the voter copies the whole index again.
- A source that is lost for good costs the whole copy.
