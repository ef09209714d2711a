# loss-541: A lagging survivor hid that the copy of the only up-to-date one was truncated

- **Found by:** An independent model tester.
- **Symptom:** `restore --source CUT --source LAGGING` exited with 0, and had 120 of 150 acknowledged events.
- **Cause:** The fix of loss-440 continued if a complete directory reached the index that the incomplete one records. That index is only a lower bound of the original's end.
- **Fix:** It stops, and names the ways on. An exception for a majority of complete directories caused [loss-550](loss-550-older-backup-replaces-cut-copy.md), and is gone.
- **Cost:** The operator copies the directory again, omits it, or passes the printed `--end-offset`, also if the others did not lag.
- **Tests:** `TestNoOtherSourceReplacesAnIncompleteCopy`, `TestSourceWithoutItsLastSegmentIsAGap`, which used to expect that one other directory suffices, and the case `restore_accepts_cut_source_beside_lagging_survivor`.
