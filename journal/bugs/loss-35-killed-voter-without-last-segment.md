# A killed voter's directory passed for complete without its last segment

An independent model tester killed all voters just after an append had started a segment, and copied a directory without that segment. `verify` called it intact, and `restore` omitted the segment's events.

**Cause.** After [loss-20](loss-20-missing-last-segment.md), `synced` was the only file that followed the end of the log closely. A voter wrote it only when it was idle or stopped, and every state write outdated it.

**Fix.** A write of batches also writes `synced` before it is acknowledged, if it starts a segment or follows a state write. `verify` and `restore` accept the record after later state writes too,
unless one of them truncated the log. For that, the record has the state's log counter base. A voter's start still needs a record of the current state, because a recovery may end with a shorter log.

**Cost.** One more synced write of 4 KiB for each new segment, each removal of segments, and the first batch after a start or a vote. Votes do not wait for it. No release has written the file.

**Remaining.** If that write fails, the batches are still acknowledged, and the voter warns when it is next idle. A copy that also lacks `synced`, or has an older one, shows nothing.

**Tests.** `TestLostLastSegmentIsFoundDirectlyAfterApply`, `TestTruncatedLogPassesVerification`, and the case `restore_accepts_killed_source_without_last_segment`.
