# On full disks, the cursor that stopped the retention could not move

- **Found by:** An independent model tester.
- **Symptom:** After another program had taken half of the reserve, neither the reader nor `quorlog cursors set` could move the cursor, and appends never resumed.
- **Cause:** The fix of hang-3090 admitted only the deletion of a cursor, although a move can lead to free space too.
- **Fix:** The leader admits the saves of the cursors that stopped its retention's latest trim, through a `reserveLimiter` of their own (see hang-3641).
- **Unchanged:** A refused save is reported as `outcome_unknown` with the reason, because an earlier copy of it may have reached another leader.
- **Tests:** The case `retention_never_frees_full_disks_behind_cursor`.
