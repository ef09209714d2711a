# A read with an end time never ended on full disks

- **Found by:** An independent model tester.
- **Symptom:** With a low reserve, `quorlog tail --until` printed its events and then waited without an error.
- **Cause:** The fix of hang-3090 refused the empty batch that gives an idle log a current time.
- **Fix:** The leader admits these batches through a `reserveLimiter`, whose interval grows by 2 ms with each.
- **Rejected:** A constant rate, with which polling readers use up the rest of the segment in a day, and a fixed budget, after which reads hang again.
- **Cost:** After a day of constant polling on full disks, a read ends up to 19 s late. Each leader counts for itself.
- **Tests:** `TestLimitedWritesContinueAndTakeLittleSpace`, and the case `read_until_never_ends_on_full_disks`.
