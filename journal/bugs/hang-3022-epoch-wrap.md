# hang-3022: librdkafka was refused for ever after 32,768 epochs

An independent model tester found it.

**How it showed.** After 32,768 version conflicts, every record got `INVALID_PRODUCER_EPOCH`.

**Cause.** librdkafka continues with epoch 0 and the same producer ID. That looked like a fenced epoch, and would have had the request IDs of the first one.

**Fix.** One entry for each such producer stores a floor of its unwrapped epochs, every 4,096 epochs. After each wrap the gateway uses a hash of the ID and the count of wraps as the producer ID, and fences the previous one.
A connection of librdkafka reads that entry once for each 64 epochs. No format changes.

**Rejected.** A comparison modulo 2^15 in each partition's entry fails for a partition that is idle for half a cycle, and still repeats request IDs. No error makes librdkafka ask for a new ID.

**Tests.** `version_conflicts_exhaust_librdkafka_epochs` and `TestProducerContinuesAfterItsEpochsWrap`.
