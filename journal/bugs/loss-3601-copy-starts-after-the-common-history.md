# loss-3601: the copy of lost events starts after the common history

- **Found by:** An independent model tester.
- **How it showed:** After a restore that kept unproven events, or a repeated failover, the documented copy skipped acknowledged events, and joined two histories of a versioned key.
- **Cause:** The procedure exported from the restore's end offset. The logs may differ from the last proven commit on, and after two restores from the lower one.
- **Fix:** The procedure starts there, and `restore` prints that offset. The cases follow the new procedure.
- **Not possible:** The import cannot detect an export that starts too late. It has no access to the source, and no line describes the events before the first.
- **Tests:** `copy_from_unproven_end_skips_acknowledged_events`, `copy_after_repeated_failover_skips_events`.
