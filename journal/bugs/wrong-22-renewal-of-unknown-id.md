# `token renew` accepted an unknown ID

- **Found by:** An independent model tester.
- **Symptom:** With a mistyped ID the command exited 0, and replaced the token file with a token without name or scopes.
- **Cause:** `findRecord` returns an empty record for an unknown ID, so that `token revoke` can revoke an unlisted token. `renew` used it too.
- **Fix:** `renew` refuses a record without a name.
- **Cost:** None.
- **Tests:** The case `token_renew_of_unknown_id_replaces_token`.
