# restore dropped the damaged last batches of a source

**Found by** an independent model tester, as a lead from reading the code. It reproduced on btrfs: with EIO in the last acknowledged event, `restore --source` exited with 0 and lacked that event.

**Cause.** `Salvager` reads an unreadable block as zeros, and `restore` took all bad bytes after the last provably durable batch for a torn write. No later record vouches for the last write, so damage to it looks the same.

**Fix.** `Salvager.DamagedTailBytes` measures the nonzero or unreadable bytes after the last intact record. Batches from other copies are deducted from it. If bytes remain, or a source has an intact batch
beyond the merged log's end, `restore` stops, names the directory and prints the `--end-offset` that accepts the loss.

**Costs.** A write that a power loss really tore also stops a restore, unless another copy has its batches. So does an unreadable block that extends beyond the log's end. The operator then passes `--end-offset`.
Last batches that a disk has replaced with readable zeros remain undetectable from that copy alone.

**Tests.** The case `restore_drops_unreadable_last_batch`, `TestDamagedLastBatchesAreNotDroppedSilently` and `TestSalvagerReportsAnUnreadableEnd`.
