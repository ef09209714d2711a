# No voter served a checkpoint, because a rebuilt index was never flushed

- **Found by:** An independent model tester.
- **Symptom:** A replacement stayed `recovering` without a warning after the other voters had rebuilt their request ID indexes, or had restarted after full disks. In the second case, appends also stopped while the archive was unreachable.
- **Cause:** The index was flushed only for a full memory table or a removable segment, so its durable part could stay behind the log's base. The fix of hang-17 also let a voter with an intact index remove unindexed segments when another program filled its disk.
- **Fix:** Each second, a voter flushes an index that has passed the log's base only in memory. A full disk starts a removal ahead of the index only if the unindexed sealed segments exceed the reserve of 256 MiB. An intact index lags by one memory table, which covers no more than that, so this leaves rebuilds and indexes that could not be written.
- **Cost:** One read of the index's manifest a second. A voter that did remove ahead of its index still needs the archive at a restart, until it has space for one flush.
- **Tests:** `TestLowDiskSpaceRemovesUnindexedSegments`, and the cases `no_checkpoint_after_rebuilds` and `no_checkpoint_after_removal_ahead_of_index`.
