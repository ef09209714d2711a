# promise-401: A voter with an unanswered fence accepted an attestation beside a conflict

- **Found by:** Reading the code. It was not reproduced on real processes.
- **Symptom:** A voter offered `--attest-not-restored` although a peer's commits contradicted its log, if a running peer had not stored its fence.
- **Cause:** The refusal depended on a remedy's `noneMissingText`, which `WaitReasonUnansweredFence` lacks.
- **Fix:** The refusal applies to every remedy that offers that attestation.
- **Cost:** Such a voter waits until the conflicting voter is stopped or the fence is stored.
- **Tests:** `TestNotRestoredIsNotOfferedBesideADivergedPeer`.
