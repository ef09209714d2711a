# confluent-kafka crashes in `describe_cluster()`

- **Found by:** An independent model tester.
- **Symptom:** With no fault, the call ends the application with SIGSEGV in versions 2.3 to 2.14.
- **Cause:** librdkafka copies Metadata's cluster ID as a C string, which ends only if the next byte, the highest of the controller's node ID, is 0. Node IDs have 30 bits. librdkafka's pull request 5545 corrects the copy.
- **Fix:** A client whose software name starts with `confluent-kafka-` gets the low 24 bits of each node ID. Such IDs for all clients would give kafkajs two IDs for an address during an upgrade, as in loss-1.
  A second ID for only the controller would make clients list its groups twice, and a NUL after the cluster ID makes librdkafka warn of another cluster at each Metadata.
- **Cost:** These clients see other node IDs than the rest, and both kinds during a rolling upgrade. Producers, group consumers and admin clients of versions 2.3 and 2.14 ran through such an upgrade of three gateways and a follower, and each record was stored once and in order.
  Two of a client's five gateways have the same ID with a probability below one in a million; renaming one resolves that. Other programs that call `rd_kafka_DescribeCluster` can still get stray bytes after the cluster ID.
- **Tests:** `TestConfluentClientsGetNodeIDsWhoseHighestByteIsZero`, and the bug's case.
