# A rotation between intermediates kept the old certificates valid

- **Found by:** An independent model tester.
- **Symptom:** After `finish`, a voter with the old certificate replicated new events.
- **Cause:** Every certificate of `--ca-cert` is a trust anchor, so the old certificate reached the unchanged root through the old intermediate.
- **Fix:** `prepare` refuses a certificate that has the key of one of the current CA's certificates, or has signed one. Dropping the root silently would break clients that need it at `finish`. The check sees only the current CA's file: not earlier generations, and not a root above an intermediate that the file omits.
- **Cost:** The operator must pass the new intermediate alone, and a CA cannot be rotated to a new certificate for the same key.
- **Tests:** `TestRotationRefusesACAThatKeepsTheOldCertificatesValid`, and the case `rotation_between_intermediates_keeps_old_certificates`, which now follows the refusal.
