# wrong-3584: a period whose end was trimmed ended at the start of the log

- **Found by:** an independent model tester.
- **Symptom:** A read of an idle topic with `until` skipped a trimmed range that contained that time. Its `next_offset` made the next period's reader miss removed events without an error.
- **Cause:** `truncateOmittedRange` left a page unchanged if its last event was trimmed, on the assumption that no reader continues below the start. A topic's reader does.
- **Fix:** The page ends at its last known batch, unless the timestamp of the last trimmed batch proves that the period includes the whole range. Without that exception, a trim at exactly `until` would report a loss to the next reader.
- **Tests:** read/trimmed_period_of_idle_topic_ends_at_log_start, `TestPeriodEndsAtTheStartOfTheLogOnlyIfNoLaterEventIsTrimmed`.
