# Unread cursor lists and padded JoinGroup requests exceeded the memory limit

- **Found by:** An independent model tester.
- **Symptom:** A gateway with a limit of 128 MiB reached 794 MiB with 150 unread cursor lists, and 387 MiB with 6,000 padded JoinGroup requests.
- **Cause:** HTTP documents were not charged, and nothing bounded the lists that were being built. The metadata of a consumer aliased its whole frame, but was charged at its own size.
- **Fix:** HTTP and the native API share one encoder, which charges each document until it is sent, at most with the whole budget. A member builds one list at a time for each 16 MiB of that budget, also for Kafka's ListGroups. A consumer keeps a copy of its metadata.
- **Cost:** A large HTTP document can get 429, and concurrent lists of cursors wait for each other.
- **Tests:** `TestConsumerDoesNotRetainTheFrameOfItsJoin`, `TestListGroupsHoldsAListSlot`, and the cases `unread_cursor_lists_exceed_memory_limit` and `padded_join_group_exceeds_group_memory`.
