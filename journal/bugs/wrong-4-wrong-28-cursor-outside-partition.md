# sarama ignored a cursor outside its partition's offsets

- **Found by:** An independent model tester.
- **Symptom:** After `cursors set` to a time before the topic existed, a sarama group skipped all records. After `cursors set` to `end`, it read the topic again.
- **Cause:** OffsetFetch returned the cursor as it was. sarama silently replaces an offset outside the earliest and the latest with its default.
- **Fix:** OffsetFetch limits the offset to that range. The same records follow it, and the cursor does not change.
- **Cost:** An OffsetFetch needs one more confirmation, and for a cursor that [follows no record of its partition](hang-72-offset-fetch-scans.md) it can search the log's last 131,072 events, once for each topic.
- **Tests:** `TestCommittedOffsetIsFromTheEarliestToTheLatest`, and the two cases.
