# security-3081: a throttled Kafka batch was stored 17 s after the revocation

An independent model tester found it. Nothing authorized a batch again after it had waited for its quota, its memory, its producer's entry or a window.

Each Kafka append now checks the token and the lease after all of those. Native and HTTP appends wait for their quota in the member's queue, which had the same fault.
That queue now checks the token when it releases an append. It must not block, so it refuses with `no_quorum` if the lease has ended.

Tests: `revoked_token_stores_throttled_kafka_batch`, `TestAppendIsRefusedIfItsTokenEndsDuringTheWait`.
