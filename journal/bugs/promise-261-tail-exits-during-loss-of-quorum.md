# `tail --cursor` and `tail --since` exited during a loss of the quorum

- **Found by:** An independent model tester.
- **Symptom:** With three voters down, `tail --cursor` exited if it had printed an event since its last save, and so did a tail that waited for a future `--since`.
- **Cause:** `saveProgress` returned every error of a save. `waitForStart`, and the wait of a new cursor, used reads with the plain timeout.
- **Fix:** A periodic save that times out or has an unknown outcome is repeated, and recognizes its own earlier writes by their offsets. Any other error, and a failure of the last save, still ends the command.
  `waitForStart` continues while members answer that they have no leader, unless the archive has failed. A new cursor waits through a tail of an empty time range.
- **Cost:** Events that are printed while saves time out are repeated after a crash. A signal during an outage waits for one pending save, of up to `--timeout`.
  A new cursor with a future `--since` needs a member of v0.2.0 or later.
- **Tests:** `TestSaveRecognizesItsOwnWritesWithUnknownOutcomes`, `TestWaitForOffsetOutlastsOnlyTheLackOfALeader`, and the cases `tail_with_cursor_exits_during_loss_of_quorum` and `tail_since_future_exits_during_loss_of_quorum`.
