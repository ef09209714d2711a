# An idle producer could not append while the archive was unreadable

**Found by** an independent model tester.

**Symptom.** During an outage of the archive, or for ever after one lost object, a `Producer` or idempotent Kafka producer whose last append was archived got `overloaded` for each new append.

**Cause.** The index holds only hashes, so the leader read the predecessor's batch to resolve `after`.

**Fix.** If that read fails or takes a second, the index's hit satisfies `after`. It never answers a duplicate, because a false hit would then acknowledge an append that is not stored.
Nor does it count while the leader knows an attempt with the predecessor's own ID, so a false hit does not let a pipelined successor pass its predecessor.

**Cost.** Such an append waits up to 1 s for an archive that hangs. With an unreadable or slow archive and 160 billion IDs, 1 in 10^8 appends whose predecessor is missing is stored
instead of refused. Within a `Producer`, an upload or a Kafka connection, the chain still prevents that.

**Tests.** `TestUnreadableArchiveStopsNoSuccessorAndNoCheckOfAReceipt`, `TestUnreadableHitOrdersNoSuccessorOfAPendingAppend`, and the cases
`archive_outage_stops_ordered_producers` and `idle_kafka_producer_cannot_append_during_archive_outage`.
