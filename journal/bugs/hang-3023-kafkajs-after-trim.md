# hang-3023: kafkajs failed for ever after a trim of its last batch

An independent model tester found it.

**How it showed.** After a trim and a reconnect, every send to the partition got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** The trimmed predecessor counted as missing, and kafkajs never takes a new epoch.

**Fix.** That of [wrong-2102](wrong-2102-failed-record-is-stored-late.md).

**Tests.** `kafkajs_producer_fails_for_ever_after_trim`.
