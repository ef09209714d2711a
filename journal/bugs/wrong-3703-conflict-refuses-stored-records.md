# A request ID conflict refuses Kafka records that are stored (open)

- **Found by:** A review of the manual for known bugs.
- **Symptom:** A batch had a new record, and one whose request ID was stored with other content. librdkafka reported `INVALID_RECORD` for both, and the new one was stored.
- **Cause:** Each record with a request ID is an append of its own, and a batch has one error code.
- **Option, not built:** `UNKNOWN_SERVER_ERROR` for a batch with mixed results, as versioned records get. Programs that detect a conflict by its code would then have to resend each record alone.
- **Remedy:** After `INVALID_RECORD`, send each record again alone with its request ID, which stores nothing twice.
- **Test:** The case `request_id_conflict_refuses_stored_records`.
