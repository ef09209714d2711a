# hang-3240: An upgraded gateway stored no Kafka record with a request ID at a v0.4.0 leader

An independent model tester found it, before any release had it.

**How it showed.** During the upgrade, each such record of an idempotent producer waited 4.5 s and got `NOT_ENOUGH_REPLICAS`, at every retry.

**Cause.** The fix of wrong-2101 named the batch's first sequence in `after` from feature level 4. A v0.4.0 leader takes that form for a request ID.

**Fix.** The form needs level 5. Below it a record names only its epoch, as in v0.4.0.

**Test.** `upgraded_gateway_fails_request_ids_at_old_leader`.
