# hang-23: Readers of a lost object held all page slots

- **Found by:** An independent model tester.
- **Symptom:** Twelve readers of one lost archive object made a gateway fail reads of the newest events.
- **Cause:** `readSpan` kept its slot through 5 s of retries.
- **Fix:** The slot is released between attempts. Only the first part of a page is retried, so such a reader holds no batches.
- **Cost:** None.
- **Tests:** `readers_of_lost_object_fail_reads_of_recent_events`.
