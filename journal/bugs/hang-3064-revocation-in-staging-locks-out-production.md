# hang-3064: revocation in staging locks out production

- **Found by:** An independent model tester.
- **How it showed:** Tokens that a staging copy had revoked were refused by production after its next failover.
- **Cause:** A restore took the revocations of every cluster with the same start.
- **Fix:** It skips a cluster that lists a token of another `quorlog init` than the restored log knows, and that cluster's descendants. Skipping every rehearsal was simpler, but the docs promise the revocations of one with production's credentials.
- **Tests:** `revocation_in_staging_locks_out_restored_production`, `TestRevocationsOfOtherHistoriesAreKept`.
