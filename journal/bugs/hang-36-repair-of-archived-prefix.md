# A voter without state files copied the archive to its disk

- **Found by:** An independent model tester.
- **Symptom:** With both state files damaged, a voter spooled the archive into a repair file. With one lost object it never recovered, and removed no more segments.
- **Cause:** Without its stored base, the voter lists its removed prefix as damage. Retention removes such a prefix again, but recognized it only until the repair had spooled its first batch.
- **Fix:** Retention ignores the progress of repairs, removes missing segments before it reads the archive for later ones, and deletes their spool. Missing first segments that the archive covers are not repaired.
- **Cost:** None. The voter can still spool for the second or so until it has copied the replicated state, which has the archive's record.
- **Tests:** `TestRemovalOfAMissingPrefixEndsItsRepair`, and the case `lost_state_files_copy_archive_to_disk`.
