# An import repeated a Kafka record that its producer had resent

- **Found by:** An independent model tester.
- **Symptom:** After a restore, a producer's retry stored a batch again. The import of the lost events then stored its record a second time.
- **Cause:** `skipIfStored` assumed that a cluster has a prefix of the exported log, and looked up no batch after the first missing one.
- **Fix:** It looks up every batch, and compares each record at the offset of the receipt.
- **Cost:** One round trip for each Kafka batch of an import.
- **Tests:** `TestImportSkipsTheKafkaBatchesThatTheClusterHas` and the case `import_after_restore_repeats_resent_kafka_record@import`.
