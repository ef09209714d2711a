# The sequencer

## When to close a batch

There is no batching timer, and the sequencing goroutine is much faster than a commit. With only a limit on batches in
flight, it spends every free slot on one append, and the rest wait for the next commit.

`BenchmarkWindowPolicy` simulates Poisson arrivals at 70,000/s and a fixed 4 ms commit in virtual time, with no CPU cost:

| Policy | Batches/s | Wait for a batch, p50 | p99 |
|---|---|---|---|
| 1 in flight | 251 | 1,996 µs | 3,960 µs |
| 4 in flight | 1,001 | 1,814 µs | 3,779 µs |
| 16 in flight | 4,001 | 1,253 µs | 3,347 µs |
| 64 in flight | 16,001 | 40 µs | 2,249 µs |
| Send when the queue has 1/2 of the appends in flight | 647 | 771 µs | 1,697 µs |
| The same with 1/4 (chosen) | 1,128 | 435 µs | 1,003 µs |
| The same with 1/8 | 2,132 | 222 µs | 558 µs |

Every batch costs a frame and a wake-up at each voter and follower. 1/4 against 1/8 has not been measured on a cluster.

## Lookups that race with ordering

A lookup can take seconds, while another copy of its ID is ordered, committed and indexed. Retaining every ID ordered
since the oldest open lookup would let one hung read grow memory by 70,000 IDs a second. Instead all copies of an ID
share one state, which exists for as long as its lookup does and is the only way to order that ID.

`after` is checked when a batch is built. Checked on arrival, a successor queued behind its predecessor would have to
be withdrawn, with its own successors, whenever that predecessor expires.

## One goroutine

Connection goroutines probe the index and append to an inbox. One goroutine sequences, proposes and calls callbacks:
one hand-off from Append to Propose, and one from Commit to the callback. Sequencing on the caller would save the first,
but a connection with 100 buffered frames would propose them one by one, and Append would wait for the Raft mutex.

`BenchmarkAppend` (522 B, 64 goroutines, `-cpu 8`, instant commits, real index), three alternating runs each, on a machine
that other work was loading heavily, so only the ratios mean anything:

| Change | Before, ns an append | After | Kept |
|---|---|---|---|
| 4,096 cached IDs instead of 32,768 | 1,509-1,588 | 1,492-1,525 | No: a recent `after` would need a lookup sooner |
| `GOGC=800` | 1,509-1,588 | 1,208-1,241 | Not a setting of this package |
| An intrusive hash table instead of a Go map, which took 39% of the goroutine | 1,619-2,395 | 1,315-1,495 | Yes |
| Free lists as well: 1 allocation instead of 3 | 1,315-1,495 | 1,196-1,406 | No: the ranges overlap, and a stale pointer would be a wrong answer |

That is about 750,000 appends/s, short of 1,000,000. In the profile before these changes, `event.BuildBatch` was 19% of the
goroutine; it could move to a second one.

## When an index is current

The first rule was a lag of at most 200,000 events. Twenty appends of 10,000 events exceed that in one commit, so a
healthy leader could have been replaced. A lag of up to 256 batches now counts as current unless inserts are blocked.

## Planted bugs

Fifteen one-line bugs were planted in `dedup`, `sequencer` and `intake` (a stale probe accepted, a hit not confirmed, a run
not synced, a duplicate answered before its commit, and so on), and a test failed for each. The first random schedule test
missed both stale-lookup bugs, which only the scripted tests caught. After it got uniform action choice, long delays
between probe and submission, and rebuilds during lookups, it found each within 76 schedules in four runs of four. One
further run of 100 schedules missed the stale probe, so the scripted tests remain the guard.
