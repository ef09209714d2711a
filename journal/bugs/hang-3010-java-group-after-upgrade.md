# A Java group that had read everything stopped every trim

- **Found by:** An independent model tester.
- **Symptom:** After the upgrade from v0.3.0, its cursor stayed before the first counted offset.
- **Cause:** The state knows no partition's last record before that offset. The coordinator moved the cursor there, and Java committed its old position again.
- **Fix:** The trim's search also covers uncounted events, so the partition starts at the group's position.
- **Rejected:** Returning the moved offset from OffsetFetch. A consumer that is already running never asks again.
- **Tests:** `TestTrimsOfLevel5KnowWhatEachReaderLoses`, and the case `running_java_group_blocks_trim_after_upgrade`.
