# A trim never freed the voters that had filled first

- **Found by:** An independent model tester.
- **Symptom:** Two voters with smaller disks stayed full and ready after a trim, so one more failure stopped all appends.
- **Cause:** They removed segments, and released retained ones, only for a trim in their own log, which they had no space to store.
- **Fix:** `fetchRemovableIndex` asks the leader. Without an archive, a verified peer must have removed the same batches too, which proves that it has a durable checkpoint of the state. A voter whose write waits for space fails `/readyz`, and warns.
- **Rejected:** A peer's base alone. A voter that lacks `--archive` by mistake would then delete events that it cannot verify.
- **Tests:** The cases `trim_never_frees_voters_that_filled_first` and `voter_that_stores_nothing_is_unready`.
