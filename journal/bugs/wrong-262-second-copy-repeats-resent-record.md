# A second copy repeats a Kafka record that was resent after a restore

This entry describes v0.3.0. [A later change](../decisions/exports-state-their-appends.md) closed the bug.

- **Found by:** An independent model tester, by reading. The case confirmed it.
- **Symptom:** A batch without a response is copied from A to B. A is restored without it, and stores the producer's retry at another offset. The next copy stores it in B again.
- **Cause:** The copy's request ID, `kafka/NAME@OFFSET`, contains the source's offset, and a cluster finds only whole IDs.
- **Fix:** None, so the bug stays open. An export names neither its cluster nor a restore, so the import cannot tell which lines to check. Two fixes were built and measured on one machine, and both did more harm than the bug.
  - *The ID `kafka/NAME#INDEX`, after a lookup of the old ID for each record.* The case passed. But exports by v0.1.0 and v0.2.0 have no index: of such a batch of four equal records in two files,
    the second file's two were reported as duplicates and **not stored**. A rerun with the command of v0.2.0 stored all of 20,000 records twice. Their import took 56 s instead of 1.4 s.
  - *The same IDs, and a refusal if a scan of the destination finds the batch under other offsets.* The case's second copy stopped at the resent record, and stored nothing twice.
    But every import with a Kafka record then reads the whole destination, archive included, needs a token for that, and keeps each copied batch's name in memory.
    One record took 8.1 s instead of 0.15 s with 2 million events in the destination, which is 30 s of a log at 70,000 appends a second.
- **Workaround:** A record with `quorlog-request-id` keeps that ID in a copy, whatever its offset is.
- **Tests:** The case `import_after_restore_repeats_resent_kafka_record@copy` shows it.
