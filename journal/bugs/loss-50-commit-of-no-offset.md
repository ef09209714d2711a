# A commit of -1 skipped records

- **Found by:** An independent model tester.
- **Symptom:** A group skipped a partition's records after segmentio/kafka-go's example had stopped before its first record, and after kafkajs had copied a group's offsets. No release has this bug.
- **Cause:** The [fix of `resetOffsets`](wrong-14-kafkajs-reset-offsets.md) stored the latest offset for a commit of -1. In Kafka that value means no offset, also to kafkajs.
- **Fix:** A commit of -1 deletes the cursor, for every client.
- **Cost:** v0.2.0 refused such a commit and kept the cursor. A cursor that has an owner is [only marked](hang-75-offset-reset-of-owned-group.md).
- **Tests:** `TestCommitOfNoOffsetDeletesTheCursor`, and the bug's two cases. `TestCommittedOffsetIsFromTheEarliestToTheLatest` no longer expects the latest offset for -1.
