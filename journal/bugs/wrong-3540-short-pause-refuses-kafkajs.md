# wrong-3540 and wrong-3541: A short pause made kafkajs repeat and reorder records

An independent model tester found both, in the fix of [wrong-2102](wrong-2102-failed-record-is-stored-late.md).

**How it showed.** A gateway was paused for 900 ms. A large `send` was partly stored twice and then failed (wrong-3540), and overlapping ones were reordered (wrong-3541).

**Cause.** The gateway refused such clients' batches after any pause of 750 ms. kafkajs repartitions a refused request, and gives each `send` its own backoff.

**Fix.** The refusal needs a pause after which the client can have given up. For a batch without request IDs that is the Produce's own timeout, because the leader finds reused sequences by itself.
It cannot for records with request IDs, which are refused after 2 s: kafkajs does not state its `requestTimeout`, and their retries are stored once anyway.

**Rejected.** One decision for each request. A long pause between two parts would then store the later ones behind the producer's next records.

**What remains.** A pause of over 2 s can reorder overlapping sends with request IDs, as any refusal does. A `requestTimeout` below 2 s is not covered.

**Tests.** `short_gateway_pause_repeats_large_kafkajs_send`, `short_gateway_pause_reorders_kafkajs_sends` and `TestProduceThatHasWaitedDuringAPauseIsRefusedUnlessAnEntryCanFenceIt`.
