# Voters behind the local window

In the [hour at peak load](audit.md), two lagging and two replaced voters never recovered. A checkpoint was the only way across the gap between a voter's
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
| `briefly-lagging` | Not recovered after 60 s, with a larger gap | 3 s by replay; 6 to 13 s with that gap |
| `outage` | Not recovered after 60 s | 26 s, of which 23 s are the wait for the archive |
| `replacement` | Each voter copied the index again and again; one began its fourth copy at 60 s | 2 s |
| `filled` | Not recovered 28 s after the uploads had ended, when we stopped the run | Recovered before the uploads ended |

A replay's rate, through three sources on loopback with a delay added to each read of the archive:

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

## Limits

- A replay that is slower than the log never ends. Queries are sized by the mean batch, so we suspect that very uneven batches leave few in flight.
- If the archive fails between the last pass of a copy and the end of its replay, and stays down, the voter copies the whole index again.
- A source that is lost for good costs the whole copy.
