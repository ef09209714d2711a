# hang-162: A gateway rejected single moves after one voter had seen a relocation

- **Found by:** An independent model tester.
- **Symptom:** The gateway called healthy voters another history, and acknowledged nothing until it was restarted.
- **Cause:** The fix of [loss-77](loss-77-older-copy-after-single-moves.md). A voter stored all five addresses as former ones, also those still in use, and one such report suffices.
- **Fix:** The gateway's rule is unchanged. The voter removes the addresses in use that it has just added, once it is verified and hears a peer that is verified with the incarnation on this voter's disk.
  No voter of a copy is. [hang-220](hang-220-no-voter-stays-verified.md) is what remains.
- **Cost:** None.
- **Tests:** `TestPeerThatStayedVerifiedRemovesOnlyAddedAddressesInUse`, and the case `gateway_rejects_moves_after_one_voter_was_down`.
