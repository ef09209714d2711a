# A voter with a fast clock refused an attestation

- **Found by** an independent model tester, as a regression of [security-3](security-3-attestation-with-revoked-token.md).
- **Symptom:** `recover` reported that the token "token-key.pem" had expired, and the cluster stayed down.
- **Cause:** The token that proves possession of the signing key expired 10 minutes after the command's clock, and the voter's was 15 minutes ahead.
- **Fix:** For an attestation, that token has the expiry of the operator's own, which the voter has just accepted. It also has its ID, so that one revocation covers both.
- **Cost:** A member that captures this token can use it for as long as the admin token that it has also received, and afterwards on voters that lack the revocation, until the token key is rotated.
  A member that has no list of tokens at all still shows its status only to the token of 10 minutes, as in v0.2.0, so its clock must not be further ahead.
- **Test:** The case `recover_fails_on_voter_with_fast_clock`.
