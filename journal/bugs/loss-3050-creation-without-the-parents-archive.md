# loss-3050: creation without the parents archive

- **Found by:** An independent model tester.
- **How it showed:** With an unmounted archive, or without `--archive`, `cluster create` superseded a parent that had acknowledged later events.
- **Cause:** A missing manifest passed every check, and a voter without an archiver ran none.
- **Fix:** The store must have keys of the cluster whose objects the log refers to, and the parent's manifest or objects, through the last object that the log knows. A voter without `--archive` refuses. `--accept-loss` waives this only if the restored log refers to no object. `cluster fork` has the same check.
- **Tests:** `creation_on_unmounted_archive_drops_later_events`, `TestCreationNeedsTheArchiveOfTheParent`.
