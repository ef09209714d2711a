# kafkajs's `resetOffsets` hung for a group that has an owner

- **Found by:** An independent model tester.
- **Symptom:** The call neither returned nor failed. A running kafkajs consumer sends the same commit for `seek` to -1, and after an offset out of range.
- **Cause:** A commit of -1 [was refused](security-22-offset-reset-removes-owner.md) if the cursor had an owner, and kafkajs ignores the errors of the consumer that it runs for that call.
- **Fix:** The commit marks such a cursor instead of deleting it. OffsetFetch then reports no offset, and the owner stays. The next write of an offset clears the mark, and `cursors set-owner` keeps it.
- **Cost:** A marked cursor has version 3 of the value, so the commit is still refused below feature level 3. Until the group's next commit, the other APIs show the former offset and its lag, with `has_no_kafka_offset`.
- **Tests:** `TestCommitOfNoOffsetKeepsACursorThatHasAnOwner`, which expected the refusal and now does so only at level 2, and the bug's case, which now also requires the success and the offset -1.
