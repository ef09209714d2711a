# hang-3024: Each trimmed partition delayed librdkafka by 5 s

An independent model tester found it.

**How it showed.** A reconnected producer needed 178 s for 120 partitions.

**Cause.** The leader held each batch for its predecessor until the deadline, and librdkafka has five requests in flight.

**Fix.** In a trimmed log the gateway looks the predecessor up first, and answers at once. That costs one lookup for each partition of a new connection. The case takes 2 s.

**Tests.** `trimmed_partitions_delay_librdkafka_one_after_another` and `TestProducerContinuesAfterATrimOfItsLastBatch`.
