# loss-441: A directory of v0.2.0 passed for complete without its last segment

- **Found by:** An independent model tester.
- **Symptom:** `verify` called such a copy of a killed voter intact, and `restore` returned 56 of 107 acknowledged events.
- **Cause:** The fix of loss-35 relies on `synced`, which v0.2.0 does not write.
- **Fix:** Every release saves a segment's sparse index only once the next segment is durable. If the last segment's index ends exactly at the log's last batch, `verify` reports the next batch as missing, and `restore` stops.
  An index that ends elsewhere may have outlasted a truncation, and is ignored. So is any index during a truncation, or if `synced` confirms the end.
- **Cost:** A false alarm needs a truncation exactly at a segment's end, a power loss that undoes the removal of the index, and no later write. [loss-449](loss-449-copy-without-segment-and-index.md) remains.
- **Tests:** `TestArchiveDoesNotHideAnIncompleteCopy`, and the case `restore_accepts_previous_release_source_without_last_segment`.
