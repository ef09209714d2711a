# The installation of a checkpoint forgot an attestation

- **Found by:** An independent model tester.
- **Symptom:** After a power cut, three voters accepted `--attest-not-restored`. One had to copy a checkpoint, then asked for the attestation again, and the cluster stayed down.
- **Cause:** A voter installs a checkpoint by closing and reopening its directory within the process, and the attestation was state of the closed replica.
- **Fix:** The process passes the attestations that still hold, takeovers too, to its next replica. That equals a repeated `recover`, whose statement already lasts until the voter has recovered.
  A known loss or a reported replacement overrides them as before. A real restart still forgets them, because the disk may have changed.
- **Cost:** None.
- **Tests:** `TestAttestationOutlastsTheInstallationOfACheckpoint`, and the case `checkpoint_install_forgets_attestation`.
