# OffsetFetch scanned the log for each topic

- **Found by:** An independent model tester.
- **Symptom:** `committed` timed out after 10 s for a group with 40 topics that each had an idle partition. No release has this bug.
- **Cause:** To [limit a cursor to the latest offset](wrong-4-wrong-28-cursor-outside-partition.md), a member searched for the end of every partition of the topic.
- **Fix:** It first reads up to 256 events, from the one before the cursor. A record of the partition among them proves that the cursor needs no limit, and that is so after any commit of a record. The member remembers those records.
- **Cost:** Up to one short read for each partition with a recent commit. Any other recent cursor still needs the search.
- **Tests:** `TestOffsetFetchOfACommittedRecordReadsOneStep`, and the bug's case.
