# kafkajs never left two partitioned gateways

- **Found by:** An independent model tester.
- **Symptom:** When its gateway and that one's successor were both cut off from the voters, every send of kafkajs failed, although a third gateway was healthy.
- **Cause:** Each named the other as the leader, and kafkajs loads metadata only from brokers that it is connected to. It also repeats a Metadata request on the same broker after `LEADER_NOT_AVAILABLE`, which a partitioned gateway answers for a topic that it does not know.
- **Fix:** In place of a broker without a leader, a member without one names a listed gateway that has had a leader for 3 s. A partitioned gateway closes the connection of kafkajs instead of answering with that error.
- **Cost:** Such clients use a coordinator as their gateway until they next load metadata.
- **Not covered:** A member learns nothing about gateways that it cannot reach, so the healthy gateway must be among the listed brokers and answer its checks.
- **Tests:** `TestPartitionedGatewayNamesAGatewayWithALeader`, and the case `kafkajs_alternates_between_partitioned_gateways`.
