# A trim whose search ends early reports a loss that did not happen (open)

- **Found by:** A review of the fix of wrong-3003.
- **Symptom:** A reader without a cursor gets `trimmed` or `OFFSET_OUT_OF_RANGE`, although no record after its position was removed.
- **Cause:** The search for a partition's last removed record timed out or met an unreadable batch, or its result exceeded the record's 64 KiB. The partition then starts too high.
- **Why it is open:** Nobody can tell whether a lost object had a record of the partition, and a start that is too low would hide a real loss. Refusing the trim would keep it from passing a lost object,
  or from freeing a disk in an outage of the archive. Trimming in steps that a search can cover is exact, but reads all that is removed whenever one partition is sparse.
- **Tests:** The case `trim_across_unreadable_object_reports_false_loss`, which is expected to fail.
