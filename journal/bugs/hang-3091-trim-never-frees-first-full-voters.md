# A trim never freed the voters that had filled first

- **Found by:** An independent model tester.
- **Symptom:** Two voters with smaller disks stayed full and ready after a trim, so one more failure stopped all appends.
- **Cause:** They removed segments, and released retained ones, only for a trim in their own log, which they had no space to store.
- **Fix:** `fetchRemovableIndex` asks the leader. Without an archive, the state must be durable beyond the batches too: in the voter's own checkpoint, which it writes on reaching the reserve, or on a majority that has removed them. The same path frees a disk that has no room for the checkpoint with the trim. A voter whose write waits for space fails `/readyz`, and warns.
- **Rejected:** A peer's base alone. A voter that lacks `--archive` by mistake would then delete events that it cannot verify.
- **Tests:** `TestTrimmedBatchesStayUntilTheStateIsDurableBeyondThem`, and the cases `trim_never_frees_voters_that_filled_first`, `trim_frees_disks_without_any_free_byte` and `voter_that_stores_nothing_is_unready`.
