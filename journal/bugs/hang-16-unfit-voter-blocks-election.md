# A voter that rebuilt its index blocked the election of a bare majority

- **Found by:** An independent model tester.
- **Symptom:** Three voters ran, and the leader's last batch had reached only the one that was rebuilding its request ID index. No leader was elected until the rebuild ended: 79 s for 1.6 GB.
- **Cause:** An unfit voter never campaigned, and Raft forbids its vote for a shorter log.
- **Fix:** An unfit voter campaigns if it has heard no leader for 3.1 s and keeps refusing a pre-vote because its log is longer. It replicates that log, and transfers after 3 s like any unfit leader.
  This also covers unrepaired damage. A voter that does not know the feature level of its log still does not campaign.
- **Cost:** Appends stop for about 6 s in that situation.
- **Tests:** `TestUnfitVoterWithTheLongestLogLeadsABareMajorityAndTransfers`, `TestUnfitVoterWithTheLongestLogLetsAMajorityOfOthersElect`, and the case `rebuilding_voter_blocks_election`.
