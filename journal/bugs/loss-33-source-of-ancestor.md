# Restore skipped a directory that had the events of a lost object

An independent model tester restored cluster B with a `--source` of its ancestor A, after the loss of one of A's objects. `restore` advised an `--end-offset` that kept 10 of 80 events.

**Cause.** Directories of other cluster IDs were never read.

**Fix.** At a gap, `restore` follows each such directory from the end of the merged log. It uses those batches only if the checksum chain then reaches the next batch of one of the selected cluster's copies.

**Cost.** Up to two reads of that directory for each gap. One directory had to cover the whole gap, until [loss-221](loss-221-gap-of-two-ancestors.md).

**Tests.** `TestDirectoryOfAnAncestorFillsAGap`, and the case `restore_ignores_source_of_ancestor_cluster`.
