# promise-302: A voter accepted an attestation although a handshake had contradicted its log

- **Found by:** An independent model tester, who reviewed the fix of promise-200.
- **Symptom:** A voter with a copy's directory warned that a peer had committed other events, and still accepted `--attest-not-restored`. The intact voters then waited for `--take-over`.
- **Cause:** The refusal used only the replica's evidence, which needs messages. A handshake that finds the conflict prevents those.
- **Fix:** A conflict that a handshake has shown in the last 3 s counts too. The record of a conflict outlasts the peer, so without that bound the intact voters would refuse until their restart.
  A comparison that an archive outage prevents does not count; the first attempt counted it, and brought hang-51 back.
- **Cost:** Both sides see the conflict, so the intact voters accept an attestation only 3 s after the copy's voter has stopped.
- **Test:** The case `contradicted_voter_accepts_attestation`.
