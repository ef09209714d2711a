# A conflicting Kafka record was reported as delivered

**Found by** an independent model tester. A gateway got SIGTERM while librdkafka sent a record whose request ID was stored with another value. The producer reported that record as delivered.

**Cause.** The chain skips a conflict, so the next batch was stored. The shutdown cancelled the comparison with the stored record, which gave the first batch a retriable error.
The second got success, and librdkafka took that for the [acknowledgement of both](loss-2-successor-of-refused-kafka-batch.md). An unknown outcome of the first batch had the same effect.

**Fix.** `producerRun.recordAnswer` sees every answer of an idempotent producer's run in order. After any error but a conflict, which is final, it turns each success into
`REQUEST_TIMED_OUT`, and refuses the batches that have not started. `NOT_ENOUGH_REPLICAS` would be wrong for a stored batch. Producers without idempotence keep their successes:
they infer nothing from them, and a retry would be stored twice.

**Cost.** Up to four stored batches are sent again after such an error, and answered as duplicates.

**Tests.** `TestSuccessorOfAFailedComparisonIsNotAcknowledged`, and the case `conflicting_record_is_reported_as_delivered`.
