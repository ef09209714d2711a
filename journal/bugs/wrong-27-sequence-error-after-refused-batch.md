# A wrong sequence error made librdkafka store records twice

**Found by** an independent model tester. After 7 s without a quorum in a cluster with credentials, an idempotent librdkafka 2.14 producer stored records twice and reported no error.

**Cause.** A batch that was refused for the expired token lease did not join its run. Its successor started a new run, found no predecessor, and got `OUT_OF_ORDER_SEQUENCE_NUMBER`.
librdkafka then took a new epoch for all partitions, and resent batches that had timed out and had since committed.

**Fix.** That of [loss-2](loss-2-successor-of-refused-kafka-batch.md): every refused batch joins its run, so its successors get a retriable error. A new connection or a restarted gateway needs no record
of the refusal, because librdkafka starts there with its oldest unacknowledged batch. The case also passes if the gateway is killed and restarted in each outage, with and without credentials.

**Cost.** None beyond that of loss-2. CI now installs confluent-kafka 2.14, because 2.3 has a fatal error of its own in such retries.

**Tests.** `TestRefusalOnANewConnectionCausesNoSequenceError`, and the case `librdkafka_stores_records_twice_after_quorum_loss`.
