# security-340: `token renew NAME` undid a revocation

- **Found by:** An independent model tester.
- **Symptom:** After a name's only valid token was revoked, a scheduled `token renew NAME --valid-for` issued a new one from an expired record.
  Without that flag, renewing a one-hour token named `admin` gave one that never expires, like that of `init`.
- **Cause:** The lookup ignored revoked records, and since [promise-272](promise-272-second-renewal-by-name.md) chose the latest expiry among the others.
- **Fix:** With `--valid-for`, the name is refused if a revoked token of it expires later. Without, it is refused if its unrevoked tokens differ in expiry. Both errors advise the ID.
  Records have no creation time. So a revoked token without an expiry counts only if the others have expired, and replacing a leaked permanent token does not block renewals.
- **Cost:** If a revoked token's replacement expires before it, renewals need the ID until one outlasts it.
- **Tests:** `TestValidateRenewalChecksOtherTokensOfTheName`, and the cases `renewal_by_name_undoes_revocation` and `renewal_by_name_yields_permanent_token`.
- **Replaced:** The [creation index](security-412-renewal-after-second-rotation.md) has since replaced this rule and its unit test.
