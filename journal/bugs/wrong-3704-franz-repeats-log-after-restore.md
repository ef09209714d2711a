# franz-go reads the whole log again after a restore (open)

- **Found by:** A review of the manual for known bugs.
- **Symptom:** After a restore that lost nothing, a running consumer reported `ErrDataLoss`, and delivered every record again.
- **Cause:** OffsetForLeaderEpoch answers 0 for any other history, because a reader may come from any earlier restore or fork.
- **Option, not built:** Answer the fork offset if the client's epoch is that of the parent. Every cluster that was never restored has the epoch 0, so that first needs epochs that identify a cluster. Otherwise a reader of another cluster would skip records.
- **Remedy:** Restart the consumers after a restore, or exit at `ErrDataLoss`.
- **Test:** The case `franz_repeats_whole_log_after_restore`.
