# Restore

## Replay, or checkpoints in the archive

A restore needs the request ID index, which is about 3 TB after a year and is rewritten by merges. Uploading it would multiply the
archive's traffic for a rare event. `restore` instead replays every batch. The replicated state then comes for free, so the archive
has no snapshots, and every byte is verified before a cluster relies on it. The price is time in proportion to the history.

## A new identity

Having `restore` choose a cluster ID needs either one run for all hosts or an ID that the operator copies. An ID derived from the
archive would be equal for two restores that then diverge. So a restored directory has no ID, and the ordinary bootstrap draws one.
Its hash now covers the end of the log; otherwise an empty voter could found the cluster with restored ones. A restored voter ignores
its source's ID, or one surviving old voter would draw it back as a lost disk.

## Old readers

A bare offset cannot say which history it came from, and the SSE `id` is fixed as the offset.

| Option | Result |
|---|---|
| An optional `cluster_id` | Protects only readers that were written with a restore in mind |
| Refuse offsets beyond the end of the log | Protects nobody once the new log has grown past them, which takes seconds |
| Skip a range of offsets | Breaks the promise of no gaps, and the old end is unknown |
| **Refuse bare offsets beyond the restore point** | No silent skip. Readers of a restored cluster must send `cluster_id`. |

The last is the default. `--allow-unpinned-reads` selects the first, for when all old readers are known to be gone.

Every member needs the restore point for that. In the replicated state it would make a follower's page depend on a call to the
leader. It is in the last six bytes of the cluster ID instead, which leaves 80 bits of hash.

The Go client at first refused no bare offset, because it could not tell one that it got from this cluster from a stored one. That
left it the only reader whose default skipped events silently.

| Option | Result |
|---|---|
| Refuse every bare offset beyond the restore point | Breaks paging, cursors, and a read of the program's own receipt |
| Admit offsets up to the highest that the client has seen | One append at startup admits every stored offset |
| **Remember the ranges that the cluster returned** | Exact for 4,096 ranges (64 KiB); beyond that, neighbors merge, so a valid offset is never refused |

An offset is a number, so a stored one that equals one from the new cluster still passes. Only `Config.ClusterID` excludes that.

## Readers that miss two restores

The ID first held only the latest restore point. With restores at offsets 4 and 8, a reader of the first cluster resumed at 6 through
every API, and skipped two events. `TestReadersThatMissedTwoRestoresCannotContinue` showed it, and also that
`GET /v1/events/{offset}` did not check its offset at all, although with `wait` it is a way to follow the log.

| Option | Result |
|---|---|
| **The ID keeps the lowest restore point of its ancestors** | No format changes, because a restored directory already names its source, whose ID has that point. A bare offset cannot be judged more precisely. |
| All restore points in the replicated state | Refuses the same offsets. It would only let a running franz-go consumer return to the latest point instead of the first. |
| The lowest point of all clusters in the archive | Also covers abandoned branches, but only those that uploaded an object. A rehearsal would lower the point, and voters that restore at different times could disagree. |

An abandoned branch remains a documented limit: its readers are protected only by their cluster ID.

## A restored voter under the old cluster ID

`TestRestoredVotersJoinNeitherAnOldNorAnEmptyVoter` failed once under the race detector: a voter replicated the new cluster's log, and stated the old ID.
A process had two sources for its ID: its replica, and the first leader announced on its uplink. A restored replica has no ID until all voters are restored,
so an old leader that was still running supplied one. The old cluster's members then accepted that voter, and only the checksum chain kept their feed apart.
A voter now takes its ID from its replica alone. `TestRestoredVoterDoesNotTakeTheClusterIDOfTheOldLeader` keeps the old leader running, and fails without the change.
