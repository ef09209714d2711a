# Cursor saves used up the reserve of full disks

- **Found by:** An independent model tester.
- **Symptom:** After appends got 507, readers went on saving. Then neither a trim nor the archive's record could commit.
- **Cause:** The leader admitted every control record.
- **Fix:** Voters state `FlagReserveLow` once the log is in the last quarter of a segment and another would leave half of the reserve or less. Without a majority that lacks the flag, the leader admits only the writes of `mayUseWholeReserve`.
- **Rejected:** The leader's own free space, because the voter with the largest disk tends to lead. A limit on free space alone, which stopped cursors on disks that another program had filled although the preallocated segment had room (`restart_on_full_disks_stops_reads`).
- **Cost:** After about 240,000 saves of long names on full disks, saves fail until there is space. They used to last longer, and then stop the cluster for good.
- **Tests:** `TestOnlyRemediesUseTheWholeReserve`, and the cases `cursor_saves_on_full_disks_block_trim` and `cursor_saves_on_full_disks_block_recovery_of_archive`.
