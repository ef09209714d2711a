# Copying a log back to its origin stored every Kafka record twice

- **Found by:** An independent model tester.
- **Symptom:** A log with records of a Kafka producer was copied from A to B and back. The import exited 0, and A had each record twice.
- **Cause:** An import stores `~kafka/NAME` as `kafka/NAME@OFFSET`, and looked for the batch only under the first form.
- **Fix:** For a line with the second form, it also looks up `~kafka/NAME`, and compares the event as for the first form. The stored IDs are unchanged, so earlier copies still deduplicate.
  If the comparison fails and the cluster already has the copy's ID, as after such an import by v0.2.0, the cluster decides.
- **Cost:** One round trip for each copied Kafka batch. A copy back needs a token that can read the log, and gets a conflict if the topic or the content was changed.
- **Tests:** `TestImportSkipsCopiesOfTheKafkaBatchesThatTheClusterHas` and the case `copy_back_stores_kafka_records_twice`.
