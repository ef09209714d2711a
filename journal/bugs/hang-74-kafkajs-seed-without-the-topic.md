# kafkajs stayed with a partitioned gateway that had not seen its topic

- **Found by:** An independent model tester.
- **Symptom:** A new producer failed with `LEADER_NOT_AVAILABLE`, although its second bootstrap server was healthy.
- **Cause:** kafkajs takes no brokers from a response with an error, and changes its bootstrap server only if connecting fails.
- **Fix:** A member without a quorum omits such a topic from [kafkajs's first Metadata](hang-70-kafkajs-seed-without-quorum.md), and lists the other brokers. kafkajs loads metadata again whenever it lacks a topic that it uses, and then asks one of those.
- **Cost:** None.
- **Tests:** `TestKafkaJSLearnsOtherBrokersFromASeedThatLacksItsTopic`, and the bug's case.
