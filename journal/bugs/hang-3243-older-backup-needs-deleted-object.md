# The restore of an older backup needed a deleted object

- **Found by:** An independent model tester.
- **Symptom:** With the archive and a complete backup from after an earlier trim, `restore` failed on an object that a later trim had deleted.
- **Cause:** `finishOutput` loaded the catalog from the object before the backup's start.
- **Fix:** That of [hang-3041](hang-3041-first-object-needs-deleted-predecessor.md).
- **Tests:** The case `restore_of_older_backup_needs_deleted_object`.
