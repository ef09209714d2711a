# security-271: `prepare` cannot recognize a distant ancestor of the old CA

- **Found by:** A model, from what the fix of [security-270](security-270-rotation-to-signing-intermediate.md) left. It is open.
- **Symptom:** After a rotation to a root with its key, or to a lone intermediate, two or more levels above the old CA, the old certificates are valid.
- **Cause:** No file in `--dir` has the CA between them, and a certificate names only its direct issuer. The same holds for an intermediate that was only in the members' own copies of `member.pem`, and for a CA that v0.2.0 retired.
- **Considered:** Such a CA looks like any unrelated one, so refusing it would refuse every change between intermediates. Members and clients could reject chains through a list of retired CAs. That needs a new credentials file, does not cover HTTPS and Kafka clients, and was not tried.
- **Tests:** The case `rotation_to_distant_ancestor_keeps_old_certificates`, which is expected to fail.
