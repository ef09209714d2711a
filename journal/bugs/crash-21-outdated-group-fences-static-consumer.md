# A former coordinator fenced a static consumer

- **Found by:** An independent model tester.
- **Symptom:** A coordinator was paused for less than its consumer's session timeout. When the group moved back to it, the only consumer got `FENCED_INSTANCE_ID`, which is fatal in librdkafka.
- **Cause:** The coordinator still had the group in memory, with the consumer's former member ID. Only the heartbeat of a known member compared the group's claim with the stored one.
  The same outdated group made new consumers wait for its dead ones, and appeared in DescribeGroups and ListGroups.
- **Fix:** A coordinator reads the claim before it refuses an unknown member ID or a commit from outside, and before a join or a description. ListGroups checks the groups whose claims differ from the listed ones.
  An outdated group is unloaded, and its consumers get `NOT_COORDINATOR`.
- **Cost:** One read from the leader for each of those requests. Without a quorum they get a retriable error, including DescribeGroups, which used to answer from memory.
- **Later:** The coordinator now reloads an outdated group; see [kafka-replicated-groups](../decisions/kafka-replicated-groups.md).
- **Tests:** `TestOutdatedGroupAnswersNoRequest`, and the case `static_consumer_is_fenced_after_coordinator_returns`.
