# `restore` counted deleted objects

- **Found by:** An independent model tester.
- **Symptom:** `object_count` and `total_bytes` exceeded what the archive held.
- **Cause:** They were the last object's number and the catalog's total.
- **Fix:** `MeasureObjectsAfter` subtracts the objects before the start of the restored log.
- **Tests:** The case `restore_counts_deleted_objects`.
