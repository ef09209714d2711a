# Metadata omitted topics without a quorum

- **Found by:** An independent model tester.
- **Symptom:** A franz-go consumer that subscribed by pattern took its topic for deleted, and skipped the records that followed the outage.
- **Cause:** `listTopics` ignored a failed refresh and returned its last list, which can be empty.
- **Fix:** The response has no field for an error, so the member closes the connection. Requests that name their topics are answered as before, and list the other brokers.
- **Cost:** A client that asks for all topics when it starts, as sarama does, cannot start through a member without a quorum, and needs a second bootstrap server. [kafkajs is exempt](hang-70-kafkajs-seed-without-quorum.md).
- **Tests:** `TestMetadataForAllTopicsNeedsACurrentList`, and the bug's case. `TestMetadataWithoutAQuorumListsBrokersAndDeniesNoTopic` required the incomplete list, and now names a topic.
