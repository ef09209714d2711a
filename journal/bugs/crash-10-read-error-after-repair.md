# A read error after a repair stopped the voter

- **Found by:** An independent model tester.
- **Symptom:** Intermittent read errors in the last segment under append load made up to three of five voters exit with "write failed and cannot be retried", although no write failed.
- **Cause:** Since the fix of crash-7, a failed read of the last segment starts a repair, which replaces the file. The next append reopened it and read its partial last block once, and any error of an append is permanent.
- **Fix:** The repair, which can be retried, takes that block from its verified copy and gives it to the writer. The writer's earlier block would not do, because it may hold the damaged bytes. The writer still reads the block after a start, a truncation or a full disk, and now tries twice, like every reader.
- **Cost:** None in speed or format. A voter still exits if both of those reads fail, or if a truncation cannot read the batch before it.
- **Tests:** `TestAppendAfterARepairNeedsNoRead`, `TestAppendRetriesTheReadOfThePartialBlock`, and the case `intermittent_read_errors_under_load_stop_voters`. The case `repairs_during_read_errors_destroy_intact_events` no longer restarts a voter that has exited.
