# Overlapping kafkajs sends stored a record twice

**Found by** an independent model tester. One response was lost while two `send` calls overlapped, and the first call's record was stored twice.

**Cause.** kafkajs takes its sequences back after an error, so the second call got them, with another length. A request ID has only a batch's last sequence, so that batch was new.
The first call's retry then had later sequences.

**Fix.** For the first batch of a run, `checkOverlap` looks up every other last sequence that a stored batch with the same start can have, and refuses the batch if one exists, as Kafka does.
The retry of the stored batch then keeps its sequences, and is a duplicate.

- The lookups cover 64 sequences. Before a longer batch is appended, its length is rounded up to a power of two and written to the producer's entry. That needs feature level 3.
- A state write with a failing condition precedes them, so that a batch that the leader has ordered is committed first.
- Only clients that name no software in ApiVersions are checked. Current Java, librdkafka, franz-go, sarama and kafka-python name theirs, and [keep their boundaries](assumptions-kafka.md).

Request IDs with the first sequence would need no lookups, but could not name a predecessor.

**Cost.** Such a client's first batch for a partition on a connection, and each retry, take one more commit and at least 63 lookups. The overlapping `send` fails with
`OUT_OF_ORDER_SEQUENCE_NUMBER`. If kafkajs never retries the stored batch, [the partition keeps failing](limit-6-kafkajs-repartitioned-retry.md), now for batches of any length.

**Not covered** (wrong-61 and wrong-62). The request may exceed [its budget of lookups](wrong-60-overlap-lookups-miss-deadline.md). The earlier batch may still be on its way to the leader, the producer's entry may be evicted, or the overlapping batch may continue an older connection's run.
[A table of producers in the sequencer](wrong-61-wrong-62-leader-refuses-overlaps.md) now excludes those. Records with `quorlog-request-id` are not affected.

**Tests.** `TestBatchThatOverlapsAStoredOneIsRefusedOnEveryGateway`, `TestBatchThatOverlapsAnUncommittedOneIsRefused`, and the case `kafkajs_overlapping_sends_are_stored_twice`.
