# kafkajs's resetOffsets reset nothing

- **Found by:** An independent model tester.
- **Symptom:** The call succeeded, and the group kept its offsets.
- **Cause:** kafkajs seeks to an end of a partition by committing -2 or -1. The gateway refused both, and kafkajs only logs that.
- **Fix:** A commit of -2 stores the earliest offset. One of -1 [deletes the cursor](loss-50-commit-of-no-offset.md), so the consumer's `fromBeginning` decides, as with Kafka.
- **Cost:** None. A reset to the latest offset [needs feature level 3 for a group that has an owner](hang-75-offset-reset-of-owned-group.md).
- **Tests:** `TestCommittedOffsetIsFromTheEarliestToTheLatest`, and the bug's case.
