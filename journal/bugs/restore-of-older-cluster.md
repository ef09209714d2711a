# Restoring an older cluster forgot those in between

This was a documented limit, which an independent model tester listed as a lead. Cluster B is restored from A at offset 4. Later C is restored from a survivor of A that reaches offset 6.
A reader of B resumed at offset 5 in C, and never saw C's event 4.

**Cause.** A cluster ID kept the lowest restore offset of its ancestors only, and B is no ancestor of C.

**Fix.** `restore` looks for other restored clusters with the same first batch in the archive, and among the skipped `--source` directories. If one has a lower restore offset, the directory names
it as its sibling, and the new ID keeps that offset. The first batch after the restore covers the offset, so voters that were restored from different evidence report that their logs differ.

**Cost.** A rehearsal in the same archive lowers the offset too, so more readers must send the cluster ID. With a sibling, `DATA/restored` has version 2, which earlier releases refuse.
A cluster that left no trace in any input stays unknown.

**Tests.** `TestReadersOfALaterClusterCannotContinueAfterAnOlderOneIsRestored` and `TestRestoreOfAnOlderClusterKeepsTheRestoreOffsetOfALaterOne`.
