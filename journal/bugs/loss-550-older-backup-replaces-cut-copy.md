# loss-550: An older backup hid that a copy was truncated

- **Found by:** An independent model tester.
- **Symptom:** `restore` of a cut copy beside an older backup of its voter exited with 0, and had 155 of 186 acknowledged events.
- **Cause:** The fix of [loss-541](loss-541-lagging-survivor-hides-cut-copy.md) let complete directories of a majority replace an incomplete copy. No file shows whether a directory is a backup.
- **Fix:** No other source replaces an incomplete copy. That also ends an inconsistency: a majority did not replace a copy without state files.
- **Cost:** The operator copies the directory again, omits it, or passes the printed `--end-offset`, also beside an intact majority.
- **Tests:** `TestNoOtherSourceReplacesAnIncompleteCopy`, and the cases `restore_counts_older_backup_as_replacement` and `restore_counts_older_backup_in_majority`.
