# wrong-3246: a renamed voter fired `QuorlogVoterDown`

- **Found by:** an independent model tester.
- **How it showed:** The old name counted as a voter that is not alive, for an hour.
- **Cause:** `quorlog_members` counted gossip's records. For the same reason it missed a voter that was down and that gossip had forgotten or never known.
- **Fix:** The metric counts the owners of the slots, as the dashboard does.
- **Test:** `renamed_voter_counts_as_down`
