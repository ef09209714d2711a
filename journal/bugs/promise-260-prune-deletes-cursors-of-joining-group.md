# `cursors prune` deleted the cursors of a Kafka group that joined while it ran

- **Found by:** An independent model tester.
- **Symptom:** A group started 0.5 s after `cursors prune --yes TIME`, and lost its cursors. After its next restart it skipped a record of an idle partition.
- **Cause:** The second listing compared only each cursor's version, and the deletion had no condition on the group.
- **Fix:** The second listing keeps each group that has consumers or a newly saved cursor. Each deletion is also conditional on the absence of the group's claim.
  A state write has one condition, so the member compares the cursor's version after the ticket was issued, and the ticket refuses the write after a later change.
- **Cost:** A flag in the native cursor write from wire version 3, `Client.DeleteCursorIfUnused`, and one more read for each deletion. Earlier members check only the version.
  A group that joins during the deletions does not find the cursors that were deleted before, as if it had joined after the command.
- **Tests:** `TestDeletionOfAnUnusedCursorChecksItsVersionAndItsGroup` and the case `prune_deletes_cursors_of_group_that_starts`.
