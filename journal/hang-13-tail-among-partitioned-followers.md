# A tail cycled among followers that were cut off from the voters

- **Found by:** An independent model tester.
- **Symptom:** The tail printed nothing and did not fail, although its configured voters were healthy.
- **Cause:** Each follower sent idle pages for 5 s before it answered `lagging`, and those renewed the tail's timeout. With six or more followers, the first one's failure had expired before the last was tried.
- **Fix:** That of [hang-12](hang-12-client-stays-in-partitioned-zone.md). A follower that a member without a leader has named no longer replaces a configured voter, unless that voter names it too.
  A stream is no progress if its server had no leader at the start, sent only idle pages, and answered `lagging` within 10 s.
- **Cost:** A tail now ends when a loss of the quorum outlasts its timeout, as documented. Until then it asks a configured voter for followers after each `lagging`.
- **Tests:** `TestSuspectedFollowerDoesNotReplaceAConfiguredVoter`, `TestIdlePagesWithoutALeaderAreNoProgress`, and the case `tail_cycles_among_partitioned_followers_for_ever`.
