# One damaged byte emptied the restore of a trimmed log

- **Found by:** An independent model tester.
- **Symptom:** With damage in the last object of the newest checkpoint, the plan ended at offset 0.
- **Cause:** `checkOrigin` then forbade every checkpoint and replayed from the first batch, which the trim had deleted.
- **Fix:** It rejects only that state. It first passes the damaged object if the next one is intact and its checksums prove the checkpoint's end, and otherwise takes the next older state. After any gap it also tries a voter's state whose trim has passed the gap, which an outdated archive used to hide.
- **Tests:** `TestDamageBeforeACheckpointLeavesTheLongestProvenLog`, `TestDamagedLastObjectOfTheOnlyCheckpointDoesNotEndTheLog`, `TestVoterWhoseTrimPassesAnOutdatedArchiveIsRestored`, and the case `one_damaged_byte_empties_restore_of_trimmed_log`.
