# loss-440: `restore` accepted an interrupted copy of a survivor

- **Found by:** An independent model tester.
- **Symptom:** The transfer of the only survivor ended within a batch that the archive had too. `restore` exited with 0, and had 100 of 150 acknowledged events.
- **Cause:** The archive's batch replaced the damaged bytes, so the copy seemed to end there. A copy without that segment and the state files had no damaged bytes at all.
- **Fix:** A source is incomplete if its last segment ends within a record, if it has neither a state file nor `restored`, or as in [loss-441](loss-441-sealed-last-segment.md). `restore` then stops at the end of the merged log.
  No other directory replaces it ([loss-541](loss-541-lagging-survivor-hides-cut-copy.md)).
  A file that ends exactly after a record is no sign, because a voter trims files so. `retained/` never has state files.
- **Cost:** A directory that has really lost both state files needs the printed `--end-offset`.
- **Tests:** `TestArchiveDoesNotHideAnIncompleteCopy`, `TestRetainedSegmentsAreNoIncompleteCopy`, and the case `restore_accepts_source_cut_in_last_segment`.
