# Manifests, and a restore with a stated end

## The problem

`restore` and `verify` inferred whether a copy was whole, and whose it was. They looked at the size of the last segment, at sparse index files, at empty directories
that might be mount points, and at the addresses under which voters had registered in the archive. Each inference had two histories with equal inputs, so each fix
left a narrower bug:

| Bug | The two histories |
|---|---|
| loss-449, wrong-292 | A v0.2.0 voter that lagged, and a copy of a current one that lacks its last segment. One threshold (5 MiB free in the segment) chose between a false alarm and a silent loss. A unit test had been relaxed from 1 MiB to 6 MiB segments to fit it. |
| wrong-411 | A voter that was killed after 10 events, and a preallocated copy of one that was killed after 20 |
| promise-220, loss-31, loss-32, wrong-42 to 44, wrong-220 | A cluster that moved, and a copy at other addresses. Six fixes had added 390 lines and three kinds of object. |
| limit-10, wrong-40 | An old copy of the archive, and a cluster that ended then. A clone at equal addresses, and the original after a power cut. |
| limit-3 | A last batch that the lost voters committed, and one that they replaced |

## The decision

The side that knows states the fact, and what nobody knows is put to the operator.

- The archive's manifest names its last object and the committed end. A backup's manifest lists every file. A directory ID shows that a directory is the voter's own.
- A source without such evidence is `unknown`, never `complete`. `verify` exits 3, and `restore` needs `--accept-loss`.
- `restore` prints a plan and writes nothing until it gets the cluster and the end. That is all that can be done for the last two rows: no program can separate those histories.

One function, `computeExpectedEnd`, now says what the side files state about a log's end, for a voter's start, `verify` and `restore`. The three had differed in their guesses.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who writes the first manifest | Any voter that finds a recorded object in the store, or before the first upload the registrations of a majority | The leader, unconditionally. With an unmounted mount point on its host, its private directory would become the archive, and it alone could upload. So a third of `registration.go` stays. |
| A lost manifest | Written again after the same proof | Stopping until an operator acts. The objects prove the store better than the manifest does. |
| When it appears | At feature level 4 | At once. A return to v0.3.0 would leave a stale manifest that calls an archive complete whose newest objects are lost. |
| Its format | A line of JSON and a checksum | The binary catalog. In a disaster, people read it with `cat`. |
| The committed end | Also in the manifest | Only the last object. A restore from a lagging archive then looked complete although the writer knew better. Under 2,000 appends a second with failing uploads, the archive had 4,230 of 15,716 events, and now needs `--accept-loss`. |
| What a plan reads | Every byte | Only the listing. That is quick, but would print an end that the restore cannot reach, and could not serve as proof of a backup. The price is that a restore reads the archive twice, unless the operator already knows the end. |
| A stale manifest in a directory that a voter has started on | The voter removes it | Binding it to the directory ID. The output of `restore` has none, and a partial later copy would have passed for that output. |
| A backup of a plain copy | Stays `unknown`; the manifest records its source's state | Trusting any manifest, which would turn every doubtful copy into a proven one |
| Several clusters in the sources | Always list them and ask | Guessing which "may have replaced" the others from voters' names and times |

## What was given up

- A copy of a v0.2.0 directory without its last segment was called damaged if a sealed segment's index file was present. It is now `unknown`, like every directory of an earlier release.
  `restore` still reports a gap if a checkpoint is ahead of the log.
- `restore` no longer reads the `moves/` objects of earlier releases. Such an archive needs `--accept-loss` and a stated end in any case.
- An absent mount that hides a whole successor is noticed only if that successor was restored with `--supersede`, whose record lies with the parent.

## Wrong guesses

- Calling every last segment that ends within a record damaged failed a test that cuts a file to imitate a lost last write. It counts only beside a checkpoint that is ahead, as before.
- The first version cached the last manifest for the life of the process. After a fork in the same process, the new cluster's manifest would have named its parent's later object.

## The store's errors

The same round fixed four wrong readings of a store's replies, each shown on a mock:

| Reply | Was | Is |
|---|---|---|
| 503 during a listing (promise-662) | `restore` exited within a second | The listing resumes after its last key, for two minutes. Raising the library's retries would also have retried 500 until the read timed out, and so hidden real damage. |
| 503 for one object (wrong-664) | Damage after two attempts | Damage after five failures in a row over 10 s. Never counting it would leave objects unrepaired in stores that answer 503 for lost contents. |
| `InvalidObjectState` (wrong-663) | Missing data, with `--end-offset 0` on offer | `restore` stops and asks for a restore request. Voters still write the object again if they can. |
| A read of over 3 s (hang-665) | No upload ever | Uploads and checks wait 15 s. Only clients' reads keep 3 s. |

`--archive-interval` restarted with the process (promise-661): with an interval of 15 s and a restart after 11 s, an event now waits 15.1 s instead of a second full interval. Counting from the batch's timestamp
for every batch would upload each one alone when the log's time is far behind a voter's clock, so that applies only to batches from before the start.
