# Kafka producers stay in a copy that their gateway has left

**Found by** an independent model tester. v0.2.0 has it too.

**Symptom.** Producers that started through a gateway during loss-25 kept writing to the copy after that gateway had joined production.

**Cause.** The gateway's Metadata named the copy's brokers, whose own Metadata never names production.

**Open; no fix was tried.** A member could name only itself while its selection is provisional. With a mostly outdated `--join` that lasts for ever, and its clients would know no other broker.

**Test.** The case `kafka_producer_stays_in_copy_after_gateway_leaves_it`.
