# loss-3544: franz-go under another name lost repeated values after a purge

An independent model tester found it.

**How it showed.** As loss-3223, with `kgo.SoftwareNameAndVersion`: 13 records were acknowledged, and 10 stored.

**Cause.** Only the name `kgo` made the gateway compare timestamps.

**Fix.** It compares them for every client but sarama and those without a name, which stamp their retries anew. An unknown library that does so gets a sequence error instead of a false success.

**What remains.** franz-go that is pinned below Kafka 2.4 sends no name, and cannot be told from kafkajs.

**Tests.** `named_franz_loses_repeated_values_after_purge` and `TestEqualValuesWithOtherTimestampsAreNoRetryOfFranz`.
