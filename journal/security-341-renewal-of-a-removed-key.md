# security-341: `token renew NAME` undid a revocation after a rotation

- **Found by:** An independent model tester.
- **Symptom:** After a rotation, a name's only working token was revoked. The scheduled renewal issued a new one.
- **Cause:** The token of the removed key is still listed as unrevoked, and its renewal had the same expiry, so the rule of security-340 saw no successor.
- **Fix:** A revoked token with the key of the administrator's own token succeeds any with another key.
- **Cost:** None.
- **Tests:** `TestRenewalRefusesAFormerKeyBesideARevokedCurrentOne`, and the case `renewal_by_name_revives_token_of_removed_key`.
