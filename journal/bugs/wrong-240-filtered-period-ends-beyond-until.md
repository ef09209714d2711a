# A read by key or topic ended beyond its end time

- **Found by:** An independent model tester, as a lead.
- **Symptom:** A read with `until` and a key had `until_reached` with a `next_offset` 5,000 events into the next period. So had a read of a topic that began later. A reader that continued there with another filter skipped those events.
- **Cause:** The end was sought only among the page's batches, and the key index and a topic's first offset both omit batches.
- **Fix:** Unless the page proves that its last offset is before `until`, the member reads that event. If it is not before `until`, a search by time gives the end.
- **Cost:** For such reads with a past `until`, one more batch for each page, and one search. If that batch is in an unreadable archive, the read fails [after the earlier events](hang-280-key-read-with-until-discards-its-page.md).
- **Tests:** `TestReadsByKeyAndTimeEqualAScan`, `TestPeriodBeforeATopicEndsAtItsOwnLastEvent`, and the case `filtered_period_ends_beyond_until`.
