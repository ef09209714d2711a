# Kafka records are stored twice after an index flush and a restart (open)

- **Found by:** The authors of the fixes of [wrong-61](wrong-61-wrong-62-leader-refuses-overlaps.md) and [wrong-3021](wrong-3021-renumbered-records.md), as their remainders.
- **Symptom of wrong-3702:** kafkajs lost the response to 2,000 records, and an overlapping `send` took their first sequence. Both sends succeeded, and the 2,000 records were stored twice.
- **Symptom of wrong-3709:** librdkafka lost a response, and took a new epoch before its retry. The record was acknowledged and stored twice.
- **Cause:** Both checks need the producer's last batch. A voter has it only in memory, and after a restart only from the batches since the last flush of its request ID index. The first flush comes after 16,384 request IDs.
  The gateway's own lookups reach only 1,024 sequences, and none of an earlier epoch.
- **Option, not built:** Store the table of last batches with each flush and checkpoint of the index. That changes their formats, and leaves evicted entries.
- **Remedy:** Set `quorlog-request-id` on each record. With kafkajs, awaiting each `send` also avoids it.
- **Tests:** The cases `kafkajs_overlapping_send_is_stored_twice_after_index_flush` and `librdkafka_resend_is_stored_twice_after_index_flush`. Both pass with the restart alone.
