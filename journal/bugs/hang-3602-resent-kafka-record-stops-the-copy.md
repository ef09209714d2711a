# hang-3602: a resent Kafka record stops the copy of lost events

- **Found by:** An independent model tester.
- **How it showed:** A record with `quorlog-request-id` was sent again after a failover, with a new timestamp. The import then stopped with `request_id_conflict`, or omitted its versioned key.
- **Cause:** The native protocol counts the producer time and partition as content. The Kafka API does not.
- **Fix:** In a restored cluster, the import looks up each single event that has either. If nothing else differs, it sends the stored values, and gets a duplicate's receipt. That costs one lookup for each such event, up to 512 at a time.
- **Tests:** `copy_after_failover_stops_at_resent_kafka_record`, `TestResentEventDiffersOnlyInProducerTimeAndPartition`.
