# A copy that restarted before it reached the archive hid its first events from restore

This was found during the fix of [wrong-42](wrong-42-restarted-voter-hides-move.md). A copy took an append while the original's `--archive` was not mounted, and its voters restarted.
`restore` asked about the copy, but its `--end-offset` kept that event.

**Cause.** A voter kept the term of its first start at new addresses only in the archive. Without that record, the terms before its restart passed for the original's.

**Fix.** Each voter keeps its addresses and that **start term** in `DATA/start-term`, with or without `--archive`. The term changes only when all addresses do. A damaged file gives the term 0.

With [wrong-44](wrong-44-empty-voters-lower-move-term.md), the rule is: the move follows the highest start term of the lowest majority of the voters that were not empty, and at least the last archived term.
It is recorded with the first upload of a later term, and a voter that reaches the archive afterwards applies the rule again.

| Situation | Result |
|---|---|
| A first start, a restart, an upgrade, a restored cluster, one voter at a new address | Some voter is at its registered address, so no move is recorded. |
| All voters move | The move follows the last term at the old addresses. |
| A copy uploads nothing ([loss-31](loss-31-move-recorded-without-upload.md)) | No move is recorded or raised. |
| A lagging voter reaches the archive first ([loss-32](loss-32-move-recorded-too-early.md)) | The others' terms count, also if they arrive after the upload. |
| A voter restarts (wrong-42), or all do before they reach the archive | The start terms do not change. |
| Two voters are empty (wrong-44) | The other three decide. |
| An earlier copy ran at the same addresses | Its terms are ignored if the archive has passed them. |

**Cost.** One small file, which earlier releases ignore. If a full disk refuses it, the voter warns and starts.

**Tests.** `TestStartTermChangesOnlyWithAllAddresses`, and the case `copy_restarted_before_archive_mount_hides_move`.
