# A restored cluster started without objects that were deleted meanwhile

- **Found by:** An independent model tester.
- **Symptom:** Production trimmed and deleted objects between a restore and its `cluster create`. The new cluster could not serve its first events.
- **Cause:** Only a running cluster's manifest keeps objects, and nothing checked them at its start.
- **Fix:** `checkInheritedObjects` refuses a creation or a fork if the parent's manifest has expired the first object that the log needs, or if that object is missing and any cluster has expired it. `--accept-loss` overrides that.
- **What remained:** A grace period that ended between that check and the formation; see loss-3480.
- **Tests:** The case `restored_cluster_starts_without_deleted_objects`.
