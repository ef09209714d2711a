# kafkajs could not start beside a partitioned gateway

- **Found by:** An independent model tester.
- **Symptom:** A kafkajs producer or admin client failed if its first bootstrap server had no quorum, although its second was healthy. No release has this bug.
- **Cause:** Such a member [closes the connection](wrong-3-metadata-omits-topics.md) of a request for all topics. That is kafkajs's first request, and it changes its bootstrap server only if connecting fails.
- **Fix:** The first Metadata of version 6 after an ApiVersions of version 2 is answered with the last list, and with the other brokers. kafkajs sends ApiVersions only to a bootstrap server, and takes only the brokers from that answer. Its `listTopics` and its patterns make another request, which still needs a quorum.
- **Cost:** Another client with those two versions can get an incomplete list once on each connection. Other clients [need another response](hang-73-clients-cannot-start-through-partitioned-gateway.md).
- **Tests:** `TestKafkaJSLearnsOtherBrokersFromASeedWithoutAQuorum`, and the bug's case.
