# hang-280: A read by key with an end time discarded its page

- **Found by:** An independent model tester.
- **Symptom:** On a slow link, or beside a lost archive object, every such page failed although its first events had been read.
- **Cause:** The fix of [wrong-240](wrong-240-filtered-period-ends-beyond-until.md) reads one more event, after a partial page has used up the deadline.
- **Fix:** If that read fails, the page ends after its last batch before `until`. A tail delivers that part, and then fails. A second tester found that the first fix had omitted tails.
- **Cost:** A period still cannot complete if that event, or its end, is in an unreadable object. Its earlier events are delivered first.
- **Tests:** `TestFailedSearchForUntilKeepsTheBatchesBeforeIt`, and the cases `lost_object_fails_key_read_with_until`, `lost_object_fails_key_tail_with_until` and `slow_link_fails_key_read_with_until`. The last depends on timing, and runs only by name.
