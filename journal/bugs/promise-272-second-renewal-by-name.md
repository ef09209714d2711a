# promise-272: `token renew NAME` worked only once

- **Found by:** A model, as a lead.
- **Symptom:** The second run of the documented command failed with "2 tokens have that ID or name".
- **Cause:** A renewal leaves the original valid, and the lookup, which `token revoke` shares, required a single unrevoked token.
- **Fix:** For `renew`, unrevoked tokens with equal name, scopes and limits count as the one that expires last. Any difference still needs an ID, so that a client never gets the permissions of a namesake. `revoke` is unchanged.
- **Cost:** None.
- **Tests:** `TestMergeRenewalsNeedsEqualPermissions`, and the case `second_token_renewal_by_name_fails`.
