# promise-200: A voter accepted the attestation that its warning called false

- **Found by:** The developer of the fix of promise-130.
- **Symptom:** A voter with a copy's directory warned that an attestation would be false, and `recover --attest-not-restored` was still offered for it. Its peers advised starting it, although it ran. So did the peers of the voter that waits in hang-19.
- **Cause:** The contradiction changed only the warning's text. The advice named every voter that had not answered the ask, also one that withheld its answer or whose messages were dropped.
- **Fix:** The status and the attestation take their remedy from one function, which offers none while a peer's commits contradict the log. A voter whose messages arrive is not named as one to start.
  A voter that accepts a takeover always shows its question, also while it waits for the archive, because the question decides what the takeover states.
- **Cost:** If the contradicted voter is the intact one, the operator must stop the copy's voter before attesting. A directory that its peers refute sends nothing, so they still name it as one to start.
- **Tests:** The cases `directory_of_copy_asks_to_start_no_voter` and `takeover_ends_waits_of_intact_voters`.
