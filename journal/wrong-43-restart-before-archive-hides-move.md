# A copy that restarts before it reaches the archive hides its first events from restore

This is open. It was found during the fix of [wrong-42](wrong-42-restarted-voter-hides-move.md). A copy took an append while the original's `--archive` was not mounted, and its voters restarted.
`restore` asked about the copy, but its `--end-offset` kept that event.

**Cause.** A voter keeps the term of its first start at new addresses only in the archive. Without that record, the terms before its restart pass for the original's.

**Possible fix, not tried.** Each voter stores its addresses and that term in its data directory, which changes the format. Using the last archived term instead would bring back [loss-32](loss-32-move-recorded-too-early.md) for events that the original had not uploaded.

**Test.** The case `copy_restarted_before_archive_mount_hides_move`, which is expected to fail.
