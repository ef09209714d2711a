# loss-70: `cursors prune` deleted the cursor of a running consumer

- **Found by:** An independent model tester.
- **Symptom:** A caught-up consumer that had assigned itself one partition lost its cursor once another partition got a record. After its next restart it skipped records.
- **Cause:** `prune` took any later record of the topic as proof that the group was abandoned.
- **Fix:** It searches only the partitions that the group has cursors for.
- **Cost:** Groups with different sets of partitions no longer share one search of a topic.
- **Tests:** `prune_deletes_cursor_of_running_assigned_consumer`.
