# loss-3223: After a purge, franz-go lost records that repeated earlier values

An independent model tester found it.

**How it showed.** After `PurgeTopicsFromProducing`, three records with the values of the producer's first three were acknowledged at those offsets, and not stored.

**Cause.** franz-go restarts its sequences in the same epoch. The gateway compares a batch with the stored one of its request ID without timestamps, because kafkajs and sarama stamp retries anew.

**Fix.** franz-go's retries keep their timestamps, so other ones now mean a reused sequence. It takes a new epoch and sends the records again.
A batch that also has the same timestamps is a retry in every byte, as it is for Kafka.

**Tests.** `franz_loses_repeated_values_after_purge` and `TestEqualValuesWithOtherTimestampsAreNoRetryOfFranz`.
