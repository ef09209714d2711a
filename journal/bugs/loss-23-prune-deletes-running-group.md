# `cursors prune` deleted the cursors of a running Kafka group

- **Found by:** An independent model tester.
- **Symptom:** After `cursors prune TIME --yes`, a librdkafka group on a quiet topic had no cursors. After its next crash it skipped the records that had arrived meanwhile.
- **Cause:** The command took a cursor behind the position for abandoned. Most clients commit the offset after their last record, so all cursors of a running group on a quiet topic stay behind.
- **Fix:** A listed cursor has `has_consumers` while its group has a claim, and the command keeps those. A consumer that assigns its own partitions has no claim, so unless the position is `end` a group is also kept if one of its topics has no record between its highest cursor and the position.
- **Cost:** Each listing of cursors, and so each OffsetFetch, takes one more read of the replicated state. The command scans the log once for each topic, from its highest selected cursor to its next record. A stopped group that had read all of a topic needs the position `end`. A voter of v0.2.0 does not report `has_consumers`, and a group that starts between the listing and the deletion is protected only by its commits.
- **Tests:** `TestScripts/cursors_prune.txtar`, and the case `prune_deletes_cursors_of_running_group`.
