# segmentio/kafka-go read idle partitions again from the start

- **Found by:** An independent model tester.
- **Symptom:** A group consumer got a topic's records again and again once another topic had grown.
- **Cause:** kafka-go sets its offset to 1 after a batch without records, which quorlog sent to move idle consumers.
- **Fix:** kafka-go gets no such batch. [crash-8](crash-8-wrong-12-empty-batches.md) has the same cause, and the options.
- **Cost:** Its position stays after its last record.
- **Tests:** `TestEmptyBatchSuitsEachClient` and the case `kafka_go_reader_restarts_idle_partition`.
