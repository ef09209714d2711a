# wrong-2102: A failed record of kafkajs or kafka-python was stored late

An independent model tester found it.

**How it showed.** After a trim of its last batch, the producer got `OUT_OF_ORDER_SEQUENCE_NUMBER` for a record that a paused gateway then stored. Without a trim, a record that timed out at a paused gateway was stored behind its successor.

**Cause.** A client without a software name got a final error for a trimmed predecessor, although its first gateway knew that predecessor as acknowledged. And nothing fences a record whose sequence the next one takes.

**Fix.** The final error is gone. The gateway looks the predecessor up before the append. If it is absent in a trimmed log, the gateway fences the earlier sequences and stores the batch, so the paused copy is a duplicate.
It does not if the leader remembers an earlier batch of the producer, which shows that the predecessor was never stored. The leader now reads an entry again after any write of one, so a fence holds when its write returns.
For the second half, a gateway refuses such clients' batches for 1 s after a pause of its process, with a retriable error. Only a client that still waits sends them again.
**What remains** is a delay in the network. The argument in [the last audit](last-audit-of-kafka-clients.md) holds for that: the delayed record has the bytes of a later send.

**Rejected.** A fence before the final error would refuse the next record for ever, because kafkajs gives it the same sequence. A retriable error, as other clients get, makes kafkajs send the request's stored batches again to other partitions.

**Tests.** `failed_kafkajs_record_is_stored_late`, `failed_kafka_python_record_is_stored_late`, `failed_send_with_request_id_is_stored_late@give-up` and `TestClientWithoutASoftwareNameContinuesAfterATrimWithoutAnError`.
