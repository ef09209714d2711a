# security-341: `token renew NAME` undid a revocation after a rotation

- **Found by:** An independent model tester.
- **Symptom:** After a rotation, a name's only working token was revoked. The scheduled renewal issued a new one, with or without `--valid-for`.
- **Cause:** The token of the removed key is still listed as unrevoked, and its renewal had the same expiry, so the rule of security-340 sees no successor.
- **Fix:** If the selected token has another key than the signing key, the name is refused while a revoked token of the signing key has no replacement with that key.
  An earlier fix was undone: it compared with the key of the administrator's own token, looked only at the selected token, and needed `--valid-for`.
- **Cost:** Replacing a name's only token of the new key after its revocation needs an ID. A further rotation still hides the revocation ([security-412](security-412-renewal-after-second-rotation.md)).
- **Tests:** `TestValidateKeyChangeChecksTokensOfTheSigningKey`, and the cases `renewal_by_name_revives_token_of_removed_key` and `renewal_without_validity_revives_revoked_name@same_rotation`.
  The two `renewal_by_name_refused_*` cases show the needless refusals of the earlier fix.
- **Replaced:** The [creation index](security-412-renewal-after-second-rotation.md) has since replaced this rule and its unit test.
