# hang-288: A moved voter waited to copy a batch of which it had the only good copy

- **Found by:** The simulator's seeds.
- **Symptom:** In seed 700002473 at `d5db368a`, three voters elected no leader after healing.
- **Cause:** One voter knew a batch to be committed, and its copy was damaged. The other copy was in the uncommitted end of a moved voter, which copies what is committed before its fence. Only fenced voters committed batches that they already had.
- **Fix:** A voter that copies first commits them too. They are the batches that it would have copied, by the checksum chain. It was not reproduced on real processes.
- **Cost:** None.
- **Tests:** `TestDamagedBatchIsRepairedFromMovedVotersThatMissedItsCommit`.
