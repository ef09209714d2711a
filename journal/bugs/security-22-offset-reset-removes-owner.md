# A commit of -1 removed a group's owner

- **Found by:** An independent model tester.
- **Symptom:** After an admin had called kafkajs's `resetOffsets`, any token with the read scope could take the group and lock its owner out. No release has this bug.
- **Cause:** A commit of -1 [deleted the cursor](loss-50-commit-of-no-offset.md), and only its cursors record a group's owner.
- **Fix:** That commit gets `POLICY_VIOLATION` if the cursor has an owner, and changes nothing. v0.2.0 refused it too. It still succeeds for a cursor that has no owner or does not exist.
- **Cost:** Such a request lists the group's cursors once. The refusal made kafkajs hang, so from feature level 3 the commit [marks the cursor](hang-75-offset-reset-of-owned-group.md).
- **Tests:** `TestCommitOfNoOffsetKeepsACursorThatHasAnOwner`, and the bug's case.
