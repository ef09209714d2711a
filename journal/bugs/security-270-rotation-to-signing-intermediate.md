# security-270: A rotation to a CA that quorlog had never seen kept the old certificates valid

- **Found by:** An independent model tester.
- **Symptom:** After `finish`, a voter with a leaked certificate replicated new events. The new `--ca-cert` was the intermediate that had signed the members' requests, or a chain up to a root two levels above the old CA.
- **Cause:** `prepare` compared the new anchors only with earlier `--ca-cert` files, one level deep.
- **Fix:** `prepare`, `issue`, `renew` and `activate` record the CA certificates in each `member.pem` in `retired_cas`, and `prepare` checks those too. If a recorded chain does not reach its root, it also refuses a file that has a certificate together with its issuer, and a root without `--ca-key`. [security-271](security-271-rotation-to-distant-ancestor.md) is the rest.
- **Cost:** After an intermediate whose root was never given, those two forms are refused even for an unrelated root. With `--ca-cert`, a damaged `member.pem` stops `prepare`.
- **Tests:** `TestRotationRefusesAnIntermediateThatSignedMembers`, `TestRotationRefusesAPossibleAncestorOfAnIncompleteChain`, and the case `rotation_to_signing_intermediate_keeps_old_certificates`.
- **Replaced:** [Complete chains and generations](security-271-rotation-to-distant-ancestor.md) have since replaced the rule for an unknown root, and its unit test.
