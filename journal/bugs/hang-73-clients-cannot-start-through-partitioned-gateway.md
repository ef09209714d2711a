# sarama and kafka-python's admin client could not start through a partitioned gateway

- **Found by:** An independent model tester.
- **Symptom:** Both failed at their start if their only bootstrap server had no quorum. No release has this bug.
- **Cause:** Both start with a request for all topics, and such a member [closes the connection](wrong-3-metadata-omits-topics.md) instead of giving an incomplete list.
- **Fix:** Each gets a response that it does not take for the list, and its next request closes the connection.
  kafka-python gets only the controller: it has the brokers from an earlier request, and its consumers ignore a response without brokers. Its `list_topics` asks for authorized operations, and is still refused.
  sarama gets the other brokers and an entry with `UNKNOWN_TOPIC_OR_PARTITION`, after which it asks one of those, or fails. Its `ListTopics` ignores that error, but fails at its next request.
- **Cost:** sarama is not redirected while the other gateways say that they have no leader either, so it cannot start during a loss of the quorum. If they are unreachable, its failed refresh leaves an incomplete cache until the next one.
  Clients are recognized by their software name, so kafka-python before 2.3 and sarama without ApiVersions may still need a second bootstrap server.
- **Tests:** `TestSaramaGetsAllTopicsThroughASeedWithoutAQuorum`, `TestSaramaIsNotRedirectedToAGatewayWithoutALeader`, `TestKafkaPythonGetsTheControllerButNoTopicsWithoutAQuorum`, and the bug's case.
