# promise-503: `renew --ca-cert` refused a file with the renewed certificate and the expired one

- **Found by:** An independent model tester, in the fix of [promise-413](promise-413-renewed-ca-certificate-selection.md).
- **Symptom:** Once the old certificate had expired, the command refused the file, although the manual says that the later one is used.
- **Cause:** It read the file as `init` does, which refuses any expired certificate.
- **Fix:** `renew` omits an expired certificate if the file has a later one with its subject and key. `init` and `rotate prepare` are unchanged.
- **Cost:** None.
- **Tests:** `TestReadRenewedCAOmitsOnlySupersededCertificates`.
