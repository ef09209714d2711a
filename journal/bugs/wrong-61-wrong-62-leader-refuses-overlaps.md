# Overlapping kafkajs sends passed the gateway's lookups

- **Found by:** An independent model tester.
- **Symptom:** A record was stored twice when a paused gateway resumed with an abandoned batch in its socket (wrong-61), and when the stored batch ended beyond the 1,024 sequences that a gateway looks up (wrong-62).
- **Cause:** Only gateways [looked for overlaps](wrong-10-overlapping-kafka-batches.md), for a run's first batch and within a budget. Their check was also not atomic with the append.
- **Fix:** The sequencer refuses a new batch that starts below the end of its producer's last one, as a Kafka broker does. The request ID and the event count give both sequences, so no format changes.
  It keeps the ends of its own term. Those of earlier terms come from the request ID index, which every voter feeds with the committed batches, and which is complete before a leader orders anything.
  An overlap with an uncommitted batch gets a retriable error, because that batch may be lost.
- **Rejected:** Repeating the lookups after each gap of 2 s would cost every slow producer a commit and 63 lookups for each partition and `send`, and leave the race. A state write for each batch would fill the namespace.
- **Cost:** Each idempotent Kafka batch takes a few map operations on each voter. The two tables take a few MiB at most. The rule applies to all clients, and only under a leader of this release.
- **Not covered:** The tables are in memory, for at least 32,768 partitions of producers. After a restart a voter has only the batches since the last flush of its index. For an older or evicted batch, only the gateway's lookups remain, with their budget.
- **Tests:** `TestKafkaBatchThatOverlapsAnotherOfTheTermIsRefused`, `TestKafkaBatchThatOverlapsAnIndexedOneIsRefused`, `TestIndexHasTheHighestSequenceOfAKafkaProducer`, `TestOverlapThatOnlyTheLeaderFindsGetsASequenceError`,
  and the bugs' cases, two of which add a failover and a restart of all voters. The case of wrong-61 now breaks the first connection itself, because after a timeout kafkajs asked a random broker for metadata, and often did not finish.
