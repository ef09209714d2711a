# wrong-3660: a repeated `cluster create` on a running rehearsal fails in an outage of the archive (open)

- **Found by:** an independent model tester.
- **Symptom:** The command exits with 1 and `invalid_request`, instead of printing the cluster's ID. It changes nothing.
- **Cause:** Since the fix of wrong-3710, each leader checks once that the rehearsal's inherited objects exist.
- **Why it is open:** Ignoring the outage would let the command succeed on a log without its first events. A fix must store that the check has passed.
- **Tests:** restore/create_on_running_rehearsal_fails_in_archive_outage, which is expected to fail.
