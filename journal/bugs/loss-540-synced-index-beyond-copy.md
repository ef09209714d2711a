# loss-540: The archive hid that a copy lacked its last segment and the sparse index files

- **Found by:** An independent model tester.
- **Symptom:** `restore --source COPY --archive` exited with 0, and had 98 of 128 acknowledged events. `verify` reported the copy.
- **Cause:** Under load, `synced` records only the first batch of the last segment. Once the archive supplied that batch, nothing marked the copy as incomplete.
- **Fix:** A source is incomplete if `synced` is beyond its log's end and no damaged bytes follow that end. Damaged bytes still stop a restore until other copies replace them.
- **Cost:** The directory of a voter that has really lost the end of its log needs a majority of other survivors, or the printed `--end-offset`.
- **Tests:** The case `restore_accepts_source_without_last_segment_beside_archive`.
