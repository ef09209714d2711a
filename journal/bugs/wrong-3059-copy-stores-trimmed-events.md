# The copy after a failover stored trimmed events again

- **Found by:** An independent model tester.
- **Symptom:** The new cluster had trimmed 100 restored payments, and the copy stored all of them at new offsets.
- **Cause:** The documented export started at offset 0, and relied on request IDs, which a trim frees.
- **Fix:** The documented export starts at the restored end. An import into a restored cluster stops at a line below that cluster's start. If the restored end itself is below the start, the trim has also removed
  events that producers sent again, and no import can recognize those. That needs `--allow-repeats`, as does an export from an unrelated cluster with such offsets.
- **Rejected:** Skipping those lines. Neither the export nor the cluster proves that they were restored, so that could drop lost events silently.
- **Tests:** The cases `copy_after_failover_stores_trimmed_events_again` and `copy_from_restored_end_stores_each_lost_event_once`.
