# Verify called an unreadable last block intact

An independent model tester made one block at the end of a voter's last segment return `EIO`. `verify` and `restore --source` exited 0, and 24 of 105 acknowledged events were missing.

**Cause.** Both read an unreadable block as zeros, which in the last segment pass for unused space. `restore` was fixed with [the damaged tail](restore-damaged-tail.md).

**Fix.** `verify` reports any unreadable block of the last segment. It also reports a last batch that was written completely and fails its checksum, by the rule that a starting voter uses. There is no cost.

**Tests.** `TestVerifyReportsAnUnreadableLastSegment`, `TestVerifyReportsADamagedLastBatch`, and the case `restore_drops_events_of_unreadable_block`.
