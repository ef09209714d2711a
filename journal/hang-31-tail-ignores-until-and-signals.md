# `tail` ignored `--until` with a new cursor, and SIGTERM on a full pipe

- **Found by:** An independent model tester.
- **Symptom:** `tail --cursor NEW --since FUTURE --until LATER` never ended on an idle log. `read` and `tail` needed a second signal while their consumer did not read.
- **Cause:** `openCursor` waited for an event at or after `--since`. A write to a full pipe cannot be interrupted.
- **Fix:** `openCursor` waits for the time and not for an event. `writeLines` abandons a write 500 ms after a signal.
- **Cost:** None measured. Each page is written on its own goroutine.
- **Tests:** `TestSignalEndsAWriteToAFullPipe` and the two cases of hang-31.
