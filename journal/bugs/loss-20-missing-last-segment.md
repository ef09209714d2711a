# A directory without its last segment passed for complete

An independent model tester removed a voter's last segment, as an interrupted copy does. `verify` called it intact, and `restore` exited 0 with 112 of 150 events.
A single voter started on it after a reboot, and reused the offsets.

**Cause.** All three took the end of the log from the remaining segments alone.

**Fix.** `restore` and `verify` compare that end with the files `synced` and `restored`, and with the checkpoints of the replicated state and the request ID index. A single voter compares it with
the checkpoints, and every voter with `synced`. Among several voters a checkpoint is no proof of loss, because a commit can precede the local write, and a copied checkpoint can be ahead.
A sparse-index file is no proof either, because it can outlast a truncation.

**Cost.** `verify` also reports a voter that was killed, or stopped while it caught up, with a checkpoint ahead of its log, unless `synced` confirms that end. Starting the voter resolves that.
A directory that lost its last segment and has no later record in any file still looks complete.

**Tests.** `TestLostLastSegmentIsFoundThroughOtherFiles`, `TestSingleVoterWithoutItsLastSegmentIsLost`, `TestSourceWithoutItsLastSegmentIsAGap`, and the case `restore_accepts_source_without_last_segment`.
