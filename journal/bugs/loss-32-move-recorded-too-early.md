# A lagging voter of a copy recorded the move too early

An independent model tester let a copy's voter with an old term reach the archive first. `restore` advised discarding 30 of the original's 40 events, and with `--source` it returned the copy's events.

**Cause.** The move had the term that this one voter found on its disk.

**Fix.** Each moved voter stores its term under `CLUSTER_ID/starts/`. The uploader takes the highest first term of [a majority](wrong-42-restarted-voter-hides-move.md), and at least that of the last archived batch.

**Cost.** One small object for each start of a moved voter before the first upload. Earlier releases ignore those keys.
The term can still be too low if only lagging voters reach the archive, and the original's last term had no upload.

**Tests.** `TestMoveIsRecordedOnlyWithAnUploadOfALaterTerm`, and the case `lagging_voter_of_copy_records_move_too_early`.
