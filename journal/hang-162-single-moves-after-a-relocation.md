# hang-162: A gateway rejects single moves after one voter has seen a relocation (open)

- **Found by:** An independent model tester.
- **Symptom:** The gateway calls healthy voters another history, and acknowledges nothing until it is restarted.
- **Cause:** The fix of [loss-77](loss-77-older-copy-after-single-moves.md). A voter stores all five addresses as former ones, also those still in use, and one such report now suffices.
- **Fix:** None yet. That fix stays, because the loss is worse. A rule that needs such reports from most answering voters is untested.
- **Cost:** None.
- **Tests:** `gateway_rejects_moves_after_one_voter_was_down`, which is expected to fail.
