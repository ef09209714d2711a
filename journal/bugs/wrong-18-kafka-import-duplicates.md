# An import with `--topic` reported Kafka events as stored, and stored none

- **Found by:** An independent model tester.
- **Symptom:** The summary counted them as duplicates, and the command exited 0.
- **Cause:** `skipIfStored` compared only the batch's request ID, so any change of the topic or the content went unnoticed.
- **Fix:** It reads the stored events, compares them, and reports `request_id_conflict` as for other events.
- **Cost:** An import into a cluster that already has the batches reads them, and needs a token that may.
- **Tests:** `TestImportSkipsTheKafkaBatchesThatTheClusterHas` and the case `import_with_topic_drops_kafka_events`.
