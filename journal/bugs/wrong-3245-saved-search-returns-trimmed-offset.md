# An interrupted Kafka search by time kept returning a trimmed offset

- **Found by:** An independent model tester, in v0.4.0.
- **Symptom:** After a trim, each search for the same time at that gateway returned the removed record's offset.
- **Cause:** The gateway reused the saved result without comparing it with the start of the log.
- **Fix:** The fix of wrong-3004 had added that comparison.
- **Tests:** The case `interrupted_time_search_returns_trimmed_offset`. Its client disconnects, because a trim that overtakes the search races with the search's deadline.
