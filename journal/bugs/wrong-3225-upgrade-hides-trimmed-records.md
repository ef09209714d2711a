# The rise to feature level 5 hid a Kafka group's loss

- **Found by:** Two independent model testers (also reported as wrong-3249).
- **Symptom:** A group that an earlier trim of v0.4.0 had passed got `OFFSET_OUT_OF_RANGE` before the upgrade, and the earliest record without an error after it.
- **Cause:** Level 4 keeps only the names of its last trim, so the rise could not mark that cursor, and OffsetFetch raised every unmarked one.
- **Fix:** That of wrong-3224. No cursor of level 4 has the new flag.
- **Tests:** The case `upgrade_hides_records_of_earlier_trim`.
