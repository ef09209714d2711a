# sarama replayed a topic after `cursors set` to the end

- **Found by:** An independent model tester.
- **Symptom:** The group silently processed the whole topic again.
- **Cause:** The cursor was above the partition's latest offset, which sarama replaces with its default.
- **Fix:** OffsetFetch limits the offset to the partition's range, as for [wrong-4](wrong-4-wrong-28-cursor-outside-partition.md).
- **Cost:** That of wrong-4.
- **Tests:** `TestCommittedOffsetIsFromTheEarliestToTheLatest` and the case `sarama_group_replays_topic_after_cursors_set`.
