# Kafka's high watermark is too high by 1 in an outage (open)

- **Found by:** [An audit](audit-of-kafka.md).
- **Symptom:** A follower stated 3, then 4 while the voters were paused, and then 3 again. It takes a Fetch that returns the last records. One that is already at the end gets a retriable error.
- **Cause:** A member that cannot confirm the end of the log states the position plus 1, so that no consumer takes its position for the end.
- **Options, none built:** The true value would end `kcat -e` before acknowledged records. An error would withhold committed records during every outage. Withholding only the last known record would be right, and delays that one until the outage ends.
- **Remedy:** Take positions from ListOffsets, which fails instead.
- **Test:** The case `high_watermark_falls_after_outage`.
