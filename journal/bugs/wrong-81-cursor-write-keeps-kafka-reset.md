# A cursor write that repeated the owner kept a Kafka reset

- **Found by:** An independent model tester, who examined the fix of hang-75.
- **Symptom:** After a commit of -1, a PUT of the former offset and the same `owner` succeeded, and Kafka clients still found no offset.
- **Cause:** Every write with an owner and an unchanged offset counted as a change of only the owner.
- **Fix:** Such a write keeps the mark only if it changes the owner, or is conditional on the version, as that of `cursors set-owner` is. Its response then has `has_no_kafka_offset`.
- **Cost:** None.
- **Test:** The case `cursor_write_with_owner_keeps_kafka_reset`.
