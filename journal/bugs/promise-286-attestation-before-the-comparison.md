# promise-286: For 3 s, voters accepted an attestation beside a conflict

- **Found by:** An independent model tester.
- **Symptom:** With a copy's directories on three voters, a false attestation in their first 3 s was accepted, and they served the copy's events.
- **Cause:** The fix of wrong-293 ended the connection before the logs were compared.
- **Fix:** The logs are compared first, and only those that agree get no verdict.
- **Cost:** None.
- **Tests:** The case `attestation_accepted_before_conflict_is_seen`.
