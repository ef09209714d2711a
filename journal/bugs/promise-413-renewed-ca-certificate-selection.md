# promise-413: `renew --ca-cert` installed the old certificate, or one that was not yet valid

- **Found by:** A model, from reading.
- **Symptom:** With the renewed certificate before the old one in the file, the command succeeded and kept the old one. It also installed one whose validity had not begun.
- **Cause:** The last certificate with the subject and key won, and nothing checked `NotBefore`.
- **Fix:** The one that expires last wins, and a certificate that is not yet valid is refused. `init` and `rotate prepare` still accept one, because they can precede its use.
- **Cost:** None.
- **Tests:** `TestReplaceCACertificatesInstallsTheLatestValidOne`.
