# wrong-450: The resume hint of `read` repeated events after a signal

- **Found by:** An independent model tester. The fix of hang-31 caused it, and was never released.
- **Symptom:** After SIGTERM, `read` into a slow pipe printed `To resume, pass --from N` with an offset thousands of events before its last line, or no hint in the first page.
- **Cause:** `printRecords` updated the offset only after a whole page, although `writeLines` stops between chunks.
- **Fix:** `writeLines` returns the number of written chunks, and the hint follows the last of them. It polls a pipe for room before each chunk, so that no blocked write succeeds after it has counted.
  A cursor still advances only after a whole write.
- **Cost:** One `poll` for each 4 KiB into a pipe. After the error that reports a cut line, the hint names the start of the incomplete chunk.
- **Tests:** `TestResumeOffsetFollowsTheLastEventInAFullPipe`, and the case `read_resume_hint_repeats_events`.
