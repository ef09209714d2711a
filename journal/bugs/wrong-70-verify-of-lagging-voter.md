# wrong-70: `verify` called the directory of a lagging voter damaged

- **Found by:** An independent model tester.
- **Symptom:** A replica of v0.2.0 with a slow disk got SIGTERM under load, and the new `verify` exited with 1. SIGKILL did the same to the current release.
- **Cause:** A voter can checkpoint committed batches before it has stored them. `verify` took such a checkpoint as proof of lost batches, unless a clean stop had recorded the end of the log.
- **Fix:** Among several voters, the checkpoint counts as that proof only if the log itself looks incomplete: it has no segment, or its last segment has a sparse index file or ends within a record.
  Without `synced`, a nearly full last segment also counts if its predecessor lacks its index file. Otherwise `verify` exits with 0, and says how many committed batches the directory lacks. `restore` still stops at that gap.
- **Rejected:** Delaying the checkpoints until the log has stored their batches. A voter with a full disk needs a checkpoint of the request ID index to remove segments, and cannot store batches until then.
- **Cost:** Some incomplete copies have exactly the files of a lagging voter, and get the same answer: one that took `log/` from a running voter before the checkpoints, one of a killed voter whose last segment has zeros in place of its last batches, and one of v0.2.0 that lacks both its last segment and only the last index file.
- **Tests:** `TestVerifySeparatesALaggingLogFromAnIncompleteCopy`, and the cases `verify_reports_stopped_voter_of_previous_release_as_damaged` and `verify_reports_killed_lagging_voter_as_damaged`.
