# loss-410: `restore` took an absent mount below the archive's root for an empty directory

- **Found by:** A model, from what the fix of [loss-290](loss-290-listing-cut-by-unmount.md) left.
- **Symptom:** The directory of a restored successor was a mount point without its mount. `restore` exited with 0, and had 10 of 30 events.
- **Cause:** A listing has only keys, so an empty directory left no trace.
- **Fix:** Voters create a directory only to write into it, and delete no object. So `restore` stops if a cluster's directory, its `objects` or a group in that is empty.
  `--end-offset` waives the check, and `--cluster-id` limits it to that cluster.
- **Cost:** One more read of those directories. A failed write, as on a full disk, or a deletion by hand can leave an empty one, which then needs `rmdir`.
  A mount point that holds files, because voters wrote to it while it was unmounted, is an outdated copy (limit-10).
- **Tests:** The case `restore_takes_unmounted_subdirectory_for_empty`.
