# A lookup that a trim overtook returned an event from after its `until`

- **Found by:** An independent model tester.
- **Symptom:** The page ended at the new start of the log, beyond the end of its period.
- **Cause:** The search for `until` returns that start once the time is trimmed, and its result replaced the end of the page.
- **Fix:** The search can only lower the end. If the event before its result is trimmed, the period ends with the page's last batch before `until`, so the next period's reader learns of its loss.
- **Rejected:** Failing with `trimmed`. A reader of a topic may begin below the start without having lost anything.
- **Tests:** The case `trim_during_key_lookup_returns_event_after_until`, and `TestPeriodWhoseEndIsTrimmedEndsAtItsLastKnownBatch`.
