# security-271: `prepare` could not recognize a distant ancestor of the old CA

- **Found by:** A model, from what the fix of [security-270](security-270-rotation-to-signing-intermediate.md) left.
- **Symptom:** After a rotation to a root with its key, or to a lone intermediate, two or more levels above the old CA, the old certificates were valid.
- **Cause:** No file in `--dir` has the CA between them, and a certificate names only its direct issuer. The same holds for an intermediate that was only in the members' own copies of `member.pem`, and for a CA that v0.2.0 retired.
- **Considered:** Such a CA looks like any unrelated one, so `checkUnknownIssuers` refused the typical shapes and missed the rest. A list of retired CAs has the same gap.
  The first plan was to change `CLUSTER` in the certificates' URI. But the CLI and the Go client compare that value with the one in their token, so a rotation of the CA alone
  would have invalidated every token, and members of v0.3.0 refuse to reload another value.
- **Fix for members:** Each rotation gives the CA a random generation, in the URI's query, which v0.3.0 ignores. A member accepts only the generations in the first line of
  its `ca.pem`. A file of its own would be missed by deployments that copy files by name. A counter would repeat after `authority.json` is restored from a backup.
- **Fix for clients:** They cannot all check a generation, so `prepare --ca-cert` needs the old chains up to their roots, from `--old-ca-chain`. Every ancestor is then known, and `checkUnknownIssuers` is deleted.
- **Limit:** A client accepts an old certificate if the new CA has cross-signed the old one, or has signed it itself without a record in `--dir`.
- **Tests:** `TestRotationNeedsTheOldChainUpToItsRoot`, `TestMembersRefuseTheOldGenerationWhateverItsChain`, and the case `rotation_to_distant_ancestor_keeps_old_certificates`.
