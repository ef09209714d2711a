# security-502: `token renew NAME` undid a revocation beside a removed key's token without an expiry

- **Found by:** An independent model tester.
- **Symptom:** After a rotation, a name's newest token was revoked while its predecessor had 2 hours left. `token renew NAME --valid-for 2160h` issued a working token.
- **Cause:** The removed key's token never expires, so it is selected, and `validateRenewal` sees no successor. `validateKeyChange` takes the predecessor for a replacement.
- **Considered:** Selecting only among the tokens of the signing key, if it has an unrevoked one. Before `finish`, that ignores a token that still works, and can refuse a renewal that extends no access.
  An earlier rule was undone for such refusals ([security-341](security-341-renewal-of-a-removed-key.md)). The command would need the keys that members still trust, as for security-412. Neither was tried.
- **Fix:** The [creation index](security-412-renewal-after-second-rotation.md) replaced both rules.
- **Tests:** `renewal_undoes_revocation_beside_permanent_token_of_removed_key`.
