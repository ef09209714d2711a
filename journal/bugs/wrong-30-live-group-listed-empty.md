# A live Kafka group was `Empty` after its coordinator restarted

- **Found by:** An independent model tester.
- **Symptom:** ListGroups called a group with a busy consumer `Empty`, DeleteGroups deleted its cursors, and the consumer skipped 5 of 10 records. A commit from outside the group passed the same check.
- **Cause:** Consumers are only in their coordinator's memory, and rejoin at their next poll. A group that was not in memory counted as empty, although its claim was still stored.
- **Fix:** A group with a claim is `PreparingRebalance`, and refuses deletion and commits from outside. The claim stores its consumers' largest sum of session and rebalance timeout. The group's coordinator deletes a claim that no consumer has replaced within that time, during which it could read the replicated state. A rejoining consumer cannot be told from a new one, so the last to leave within that time keeps the claim for the rest of it.
- **Cost:** Claims have a second format from feature level 3; one of the first format expires after 30 minutes. After a coordinator's failure, even a group whose consumers have stopped refuses both for that time, which is 345 s with librdkafka's defaults. Each of the three coordinators lists the claims every 5 s.
- **Later:** From feature level 4 the entry has the group's members, and their sessions replace this timeout. See [kafka-replicated-groups](../decisions/kafka-replicated-groups.md).
- **Tests:** `TestGroupWithoutStoredMembersIsEmptyOnlyAfterTheRejoinTimeout`, `TestEntryOfRunningGroupDoesNotExpire`, and the case `live_group_is_deleted_after_coordinator_restart`.
