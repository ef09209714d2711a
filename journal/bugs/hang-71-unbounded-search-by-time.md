# A search by time lost its bound

- **Found by:** An independent model tester.
- **Symptom:** kcat timed out at `-o s@TIME` if one partition had no later record and the log had grown by 1 GB. No release has this bug.
- **Cause:** The [fix of interrupted searches](wrong-13-interrupted-offset-search.md) also removed the documented answer after 256 MiB or 3 s, which skips nothing.
- **Fix:** A search that reaches that bound returns the offset that it has reached again. One whose read fails is still a retriable error.
- **Cost:** Such an answer is earlier than the first matching record, as in v0.2.0.
- **Tests:** `TestSearchByTimeReturnsAnEarlierOffsetAtItsByteLimit` and `TestSearchByTimeReturnsAnEarlierOffsetAtItsDeadline`, which replace a test of the unbounded search, and the bug's case.
