# A topic that had lost nothing was reported as trimmed

- **Found by:** An independent model tester.
- **Symptom:** A follower with a round trip of 300 ms answered 410. So did any member for a topic that was created before the start.
- **Cause:** Only a lookup of the topic's first offset, with a timeout of 250 ms, could prevent that answer.
- **Fix:** After `trimmed`, reads and tails of a topic ask the leader for its partitions' starts. They continue if nothing was lost, and get `lagging` if no leader answers.
- **Tests:** `TestReadersOfATopicGetTrimmedOnlyAfterALoss`, and the case `distant_follower_reports_untrimmed_topic_as_trimmed`.
