# A second restore omitted the cluster that had replaced its source

An independent model tester repeated the documented `restore` with the `quorlog.old` that the first one had kept. It exited 0 without 50 of 60 archived events.

**Cause.** With a `--source`, `restore` listed only that directory's cluster in the archive, so it never saw the restored successor.

**Fix.** `restore` lists all clusters. Without `--cluster-id` it stops if another cluster has batches that the selected history lacks, and either was restored and starts with the same batch,
or has a source's voter name and a later end. The second rule covers an empty log that was started with `--abandon-clusters`. Damage that hides the first batch counts as a match.
A `--cluster-id` that only the archive has now works beside `--source`, so every listed choice succeeds.

**Cost.** One listing of the whole store, and a few reads for each restored cluster in it. A rehearsal in the same archive now needs `--cluster-id` with `--source` too.

**Tests.** `TestSourceOfAReplacedClusterNeedsAChoice`, `TestRestoredAncestorNeedsNoChoice`, and the case `second_restore_with_old_source_omits_archived_cluster`.
