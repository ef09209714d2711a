# security-341: `token renew NAME` undoes a revocation after a rotation (open)

- **Found by:** An independent model tester.
- **Symptom:** After a rotation, a name's only working token was revoked. The scheduled renewal issued a new one, with or without `--valid-for`.
- **Cause:** The token of the removed key is still listed as unrevoked, and its renewal had the same expiry, so the rule of security-340 sees no successor.
- **Fix:** One was undone. It took a revoked token with the key of the administrator's own token for the successor of any with another key. A second tester found that it missed renewals without `--valid-for`, refused ordinary ones, and was inverted by an administrator's token of the former key. Comparing with the signing key is untested.
- **Cost:** None.
- **Tests:** `renewal_by_name_revives_token_of_removed_key`, which is expected to fail.
