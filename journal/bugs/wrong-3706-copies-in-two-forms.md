# An import repeats Kafka records that two copies name differently (open)

- **Found by:** The author of [the change of form](../decisions/exports-state-their-appends.md).
- **Symptom:** A third cluster had 3 records from their origin, and then got the log of a standby that had them from an export of v0.3.0. The import exited with 0, and stored all of them again.
- **Cause:** The standby has `kafka/NAME@OFFSET`, and the third cluster `kafka/NAME#INDEX`. A line of either copy lacks the other number.
- **Option, not built:** Refuse a line with `@OFFSET` if the destination has `kafka/NAME#0`. The other direction has no ID to look up, and would need a search of the log.
- **Remedy:** Fill a cluster either from the origin or from one copy, if any copy came from v0.3.0 or earlier.
- **Test:** The case `copies_in_two_forms_repeat_kafka_records`.
