# A tail cycled among followers that were cut off from the voters

- **Found by:** An independent model tester.
- **Symptom:** The tail printed nothing and did not fail, although its configured voters were healthy.
- **Cause:** Each follower sent idle pages for 5 s before it answered `lagging`, and those renewed the tail's timeout. With six or more followers, the first one's failure had expired before the last was tried.
- **Fix:** That of [hang-12](hang-12-client-stays-in-partitioned-zone.md). A follower that a member without a leader has named no longer replaces a configured voter, unless that voter names it too.
  Ending the tail after its timeout caused [hang-121](hang-121-tail-exits-without-a-leader.md), so it keeps searching instead.
- **Cost:** During a loss of the quorum, a tail asks a configured voter for followers after each `lagging`.
- **Tests:** `TestSuspectedFollowerDoesNotReplaceAConfiguredVoter`, and the case `tail_cycles_among_partitioned_followers_for_ever`.
