# wrong-3122: librdkafka stored acknowledged records twice after a timeout

An independent model tester found it.

**How it showed.** With `message.timeout.ms=1500`, an outage of 2 s made the oldest record time out. Later ones were acknowledged and stored twice.

**Cause.** That of [wrong-3021](wrong-3021-renumbered-records.md). The new batch may also start in the middle of a stored one.

**Fix.** The same check, which compares single records for that reason. The records now fail with an unknown outcome, like the one that timed out.

**Tests.** `librdkafka_stores_acknowledged_record_twice_after_timeout` and `TestRenumberedRecordIsNotStoredAgain`.
