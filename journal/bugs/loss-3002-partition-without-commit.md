# A trim deleted a group's records in a partition without a commit

- **Found by:** An independent model tester.
- **Symptom:** A group that had committed in partition 0 lost the records that partition 1 got later.
- **Cause:** Only existing cursors were checked, and most clients commit nothing for an empty partition.
- **Fix:** From feature level 5, a group reads every partition of a topic in which it has an offset, or to which its consumers subscribe. A missing cursor counts as one at the partition's start. A cursor with `has_no_kafka_offset` counts as missing, so it no longer stops a retention for ever. See [the decision](../decisions/stated-trims.md).
- **Rejected:** Creating cursors at each assignment. Groups with random IDs and no commits would use up the quota of cursors.
- **Tests:** `TestTrimsOfLevel5KnowWhatEachReaderLoses`, `TestTrimProtectsSubscriptionsAndIgnoresRemovedKafkaOffsets`, and the case `trim_removes_unread_records_of_group_without_commit`.
