# Keyless kafkajs sends with request IDs failed after a reconnect

**Found by** an independent model tester. After a gateway's restart, such sends failed with `NOT_ENOUGH_REPLICAS` in a healthy cluster.

**Cause.** `checkOrder` refuses each partition's first batch on a new connection, and accepts its retry. kafkajs sends each retry to the next partition, so all its attempts were first batches.

**Fix.** A connection remembers one request ID of each batch that it refused in that way. If that ID returns in another partition, the client repartitions its retries, and the connection refuses
no more first batches. The refusal only makes a client wait for its earlier batches, which kafkajs does not do. Clients that name their software in ApiVersions are never exempt.

**Cost.** None. The first `send` on a connection still needs one or two retries.

**Tests.** `TestRetryInAnotherPartitionIsAcceptedOnANewConnection`, and the case `kafkajs_sends_with_request_id_fail_after_reconnect`.
