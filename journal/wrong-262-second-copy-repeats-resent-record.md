# A second copy repeats a Kafka record that was resent after a restore

- **Found by:** An independent model tester, by reading. The case confirmed it.
- **Symptom:** A batch without a response is copied from A to B. A is restored without it, and stores the producer's retry at another offset. The next copy stores it in B again.
- **Cause:** The copy's request ID, `kafka/NAME@OFFSET`, contains the source's offset, and a cluster finds only whole IDs.
- **Fix:** None, so the bug stays open. An ID with the event's index in its batch was designed and not built. Exports by v0.1.0 and v0.2.0 have no index, and their commands would not find the new IDs,
  so a rerun with either would store all Kafka records twice. Finding earlier copies, which may hold any part of a batch, would also take a round trip for each record.
- **Tests:** The case `second_copy_repeats_kafka_record_resent_after_restore` shows it.
