# `recover` ignored the signing key in `--credentials`

- **Found by** an independent model tester, as a regression of [security-3](security-3-attestation-with-revoked-token.md).
- **Symptom:** During a rolling upgrade, `recover --credentials admin --token-file operator.token --attest-not-restored` failed with three intact voters, and advised using the admin directory.
- **Cause:** Voters of v0.2.0 do not answer the search for a token, so the attestation needed the signing key. The command looked for it only beside the token file.
- **Fix:** With an admin token, from a file or `$QUORLOG_TOKEN`, it also looks in `--credentials`. A token with fewer scopes stays as limited as before. The error names the old releases and the flag.
- **Cost:** None.
- **Test:** The case `recover_ignores_signing_key_of_credentials_directory`.
