# promise-270: An own CA's renewed certificate could not be installed

- **Found by:** An independent model tester.
- **Symptom:** `prepare` refused a certificate for the same key, and the next `credentials` command overwrote an edited `ca.pem`.
- **Cause:** The fix of [security-10](security-10-rotation-between-intermediates.md) refused an equal key in the only command that could change the certificate.
- **Fix:** `credentials renew --ca-cert FILE` replaces the trusted certificates that have the same subject and key, and the refusal names it. It accepts no other certificate, because an added root could make a former CA's certificates valid again.
- **Cost:** One flag. Members reconnect once, if their connections are older than the new certificate.
- **Tests:** `TestRenewedCACertificateReplacesOnlyItsPredecessor`, and the case `renewed_ca_certificate_cannot_be_installed`.
