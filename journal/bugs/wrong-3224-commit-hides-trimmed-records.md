# A commit after a trim hid a Kafka group's loss

- **Found by:** Two independent model testers (also reported as wrong-3249).
- **Symptom:** A passed consumer repeated its commit, or committed records that it had fetched before the trim. Its successor began at the earliest offset without an error.
- **Cause:** Each save clears the flag of a passed cursor, and OffsetFetch took the lack of that flag as proof that nothing was lost.
- **Fix:** OffsetFetch raises a cursor to a trim's start only if it has a flag of its own. A write of 0 outside the Kafka API sets it, and a trim that passes the cursor clears it.
- **Rejected:** Keeping the passed flag in commits below the start. Each commit would need the partition's start, and the cursor would no longer protect its later records.
- **Tests:** The cases `repeated_commit_hides_trimmed_records`, `late_commit_hides_loss_of_passed_group` and `commit_of_offset_0_hides_trimmed_records`, and `TestTrimThatPassesACursorEndsItsRewind`.
