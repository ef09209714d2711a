# A revoked token attested

- **Found by:** An independent model tester.
- **Symptom:** Two rebooted voters that had missed a revocation accepted `--attest-not-restored` from that token.
- **Cause:** An attestation must work without a quorum, so it was checked against the list of any voter.
- **Fix:** Without a valid lease, the voter searches the logs of all voters for the token, uncommitted batches included, and needs answers from a majority with intact logs. A minority cannot tell a valid token from a revoked one, so there `recover` proves that it has the signing key, whose holder no revocation restricts. The check runs beside the connection's receive loop, because a client gives up on a server that answers no ping for 2 s. A disk that was restored from an image can still hide a revocation, as it hides events.
- **Cost:** Without a majority of intact voters, an admin token alone no longer suffices. The 10-minute token that the CLI signs can now attest. The token channel has a new request from wire version 3. An attestation waits up to 3 s for silent voters.
- **Tests:** `TestAttestationWithoutALeaseNeedsAMajorityOrTheKey`, `TestLookupFindsAnUncommittedRevocationAndCountsOnlyIntactLogs`, and the cases `revoked_admin_token_attests_after_reboot` and `valid_admin_token_attests_after_reboot`.
