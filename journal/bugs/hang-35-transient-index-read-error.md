# One failed read deleted the request ID index

- **Found by:** An independent model tester.
- **Symptom:** After one `ENOMEM` or `EIO` on an intact run, the leader was not ready until it had read the whole archive.
- **Cause:** `run.readPages` reported every error as damage, without a retry. So did `readManifest` for `EIO`.
- **Fix:** Only a failed checksum, a short file or a repeated `EIO` is damage. Any other error fails that lookup or step of maintenance, which is retried.
- **Cost:** None.
- **Tests:** `TestTransientReadErrorCausesNoRebuild`, and the case `one_read_error_discards_index`.
