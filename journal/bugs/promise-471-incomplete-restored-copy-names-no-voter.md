# promise-471: After an interrupted copy of a restored directory, the status named no voter

- **Found by:** An independent model tester.
- **Symptom:** All five voters waited. Four advised starting an empty list of voters, and the fifth advised abandoning the log.
- **Cause:** A voter with an incomplete copy counts as having lost data, so it answers the bootstrap but proposes no cluster ID. Its peers had no wait reason for that.
- **Fix:** `WaitReasonFounderProposals` names such voters once all have started. Its warning and the fifth voter's advise copying again. No decision of the protocol changed.
- **Cost:** None.
- **Tests:** The case `partial_copy_of_restored_directory_names_no_voter`, which also applies the remedy, and `TestNewClusterNamesTheVoterThatProposesNoClusterID`.
