# wrong-3583: one wide append put complete consumers out of range

- **Found by:** an independent model tester.
- **Symptom:** After a trim, an append with 10,000 long topic names gave consumers of other topics `OFFSET_OUT_OF_RANGE`, although they had lost nothing.
- **Cause:** The batch had no room for a summary, so every topic's count restarted, and that dropped the partitions' starts too.
- **Fix:** From feature level 5 `restartCount` keeps the starts.
- **Tests:** kafka/wide_append_puts_complete_consumer_out_of_range, `TestBatchWithoutASummaryKeepsThePartitionStarts`.
