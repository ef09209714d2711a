# wrong-292: `verify` calls a lagging v0.2.0 voter with one small segment damaged (open)

- **Found by:** An independent model tester.
- **Symptom:** With `--local-window 16MiB`, `verify` exited 1 for the intact directory of a replica that had stopped while it lagged.
- **Cause:** v0.2.0 does not record where its log ends. A segment with less room than the largest batch may have been sealed, and a first segment has no predecessor whose index file would show a complete copy.
- **Fix:** None can separate the two: a copy that took only that segment, before its index file, has the same files. The fix of wrong-70 accepted both, and so passed a copy that lacked three of four segments (wrong-291). A false alarm is the lesser harm.
- **Cost:** None.
- **Tests:** `verify_reports_intact_first_small_segment`, which is expected to fail. The fix of wrong-291 raised the segment of one unit test from 1 to 6 MiB; this case has what that left out.
