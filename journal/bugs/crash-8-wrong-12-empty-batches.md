# Empty batches broke librdkafka and kafka-go

- **Found by:** An independent model tester.
- **Symptom:** On an idle partition, librdkafka reported `MSG_SIZE_TOO_LARGE` after eleven empty batches, and segmentio/kafka-go read the partition again from the start.
- **Cause:** librdkafka takes a response with neither a record nor a control batch for a truncated one. kafka-go sets its offset to 1 after a batch without records.
- **Fix:** A client that names its software gets the empty batch as a control batch, which Kafka's compaction also leaves; Java's source handles that. kafka-go, which its Fetch identifies, gets none. A control record was rejected, because a client that ignores the control flag would deliver it.
- **Cost:** kafka-go's position stays after its last record, like that of kafkajs.
- **Tests:** `TestEmptyBatchSuitsEachClient`, and the two cases.
