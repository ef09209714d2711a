# loss-290: `restore` used a listing that an unmount had cut short

- **Found by:** An independent model tester.
- **Symptom:** An archive directory was unmounted for 3 s while `restore` listed it. `restore` exited with 0, and had 10 of 30 events.
- **Cause:** The listing ignored a subdirectory that had disappeared if the root existed, as an empty mount point does. Since [loss-220](loss-220-brief-404-in-restore.md), the next read waited for the mount instead of failing.
- **Fix:** Every listing of a directory archive fails if a subdirectory disappears, or if the root is another directory at its end than at its start.
  If a listed object was missing and has returned, `restore` also lists again before it finishes, and fails if objects or moves have appeared.
- **Cost:** Two more `stat` calls for each listing. A restore from the archive of a running cluster must be repeated after such an outage.
  A separate mount below the root that is absent throughout still looks like an empty directory.
- **Tests:** `TestDirectoryListingFailsIfItIsInterrupted`, `TestListingBeforeAnOutageIsRepeated`, and the case `restore_uses_listing_cut_by_unmount`.
