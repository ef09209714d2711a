# wrong-70: `verify` calls the directory of a lagging voter of v0.2.0 damaged (open)

- **Found by:** An independent model tester.
- **Symptom:** A replica of v0.2.0 with a slow disk got SIGTERM under load. The new `verify` exited with 1, because its checkpoint covers batches that its log lacks.
- **Cause:** A voter can checkpoint committed batches before it has stored them. The current release then records where its log ends, and v0.2.0 does not.
- **Fix:** None. A copy that took `log/` before the checkpoint has the same files, and to accept both would let `restore` omit events silently again. The message now names both causes.
- **Cost:** None.
- **Tests:** `verify_reports_stopped_voter_of_previous_release_as_damaged`, which is expected to fail.
