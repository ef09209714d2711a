# loss-3581: a recovered group stayed unprotected in its idle partitions

- **Found by:** an independent model tester.
- **Symptom:** A trim named a group that had no offset in one partition. The group then committed elsewhere, and a later trim without names removed new records of that partition.
- **Cause:** The trim creates a passed cursor without a Kafka offset. Only a commit cleared that, and a consumer commits only after it has read a record, which is the one that needs protection.
- **Fix:** Such a cursor stores the end of the log at the pass. Once the group has saved another cursor, it stops trims from that offset on. Ending the pass altogether was rejected: a group that starts at the latest offset would stop each step of a retention at the records that it skipped. A second pass by the cursor's own name lasts, for groups that read only some partitions.
- **Tests:** kafka/recovered_group_loses_later_records_of_passed_partition, `TestPassOfAPartitionWithoutAnOffsetEndsAfterACommit`, `TestTrimsOfLevel5KnowWhatEachReaderLoses`.
