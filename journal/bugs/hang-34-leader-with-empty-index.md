# A leader with the damaged index of a short log kept leading

- **Found by:** An independent model tester.
- **Symptom:** During an archive outage it refused every append as `overloaded`, beside four healthy voters.
- **Cause:** An index within 4,096 batches of the tip counted as current, even if it was empty and could not read its next batch.
- **Fix:** A voter whose index needs an archived batch is treated like one [whose state is behind](hang-32-leader-without-replicated-state.md).
- **Cost:** Appends wait for about 3 s, until the transfer.
- **Tests:** The case `leader_with_damaged_index_of_short_log_keeps_leading`.
