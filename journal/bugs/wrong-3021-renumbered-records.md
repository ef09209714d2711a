# wrong-3021: A version conflict made librdkafka store another record twice

An independent model tester found it.

**How it showed.** The response to a record was lost. A version conflict in another topic came during its backoff, and the record was acknowledged and stored twice.

**Cause.** librdkafka takes a new epoch after every final error, and numbers the pending records of all partitions from 0. The resend therefore has a new request ID.

**Fix.** Before the first batch of a later epoch, the gateway fences the earlier ones, waits for a commit, and asks the leader for the producer's last batch. It reads up to five batches back, but none that it has acknowledged on this connection.
If one has the new batch's first record, with the same timestamp, the batch gets `UNKNOWN_SERVER_ERROR`. That costs each partition one commit and one lookup for each epoch.
The last batch is only in the voters' memory, for an hour. A leader that has restarted and flushed its index since then does not find it.

**Rejected.** Another code for the conflict: `rd_kafka_handle_Produce_error` takes a new epoch for every permanent one. Delaying the conflict: no gateway sees a batch that waits in the client. A receipt for the resend: a second record with equal bytes and timestamp gives the same requests, and would be lost.

**Tests.** `version_conflict_repeats_other_librdkafka_records`, `TestRenumberedRecordIsNotStoredAgain` and `TestApplicationMayResendARenumberedRecord`.
