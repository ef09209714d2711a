# hang-250: a replaced voter was ready long before its index let it lead

**Found by** an independent model tester.

**Symptom.** Four voters were replaced one at a time, each after `/readyz` and a status without warnings. Each had then indexed under 5% of 3 million IDs.
When the leader stopped, no voter campaigned for 9 s, and no status said why.

**Cause.** An index counts as rebuilding until it has been current once, so that a lag under load does not fail `/readyz`. The index of an empty or outdated
voter was current at its start, compared with that voter's own short log.

**Fix.** While a voter's state is `recovering`, it forgets that its index was current. After the catch-up it has the warm-up warning, and is not ready, until the index is near the log's tip.
A voter is never ready in that state, so the change can only extend a period without readiness, and starts none.

**Cost.** After a catch-up that was faster than indexing, a voter is ready later: when it can lead.

**Tests.** `TestIndexIsRebuildingAfterACatchUpUntilItIsCurrent`, and the case `replaced_voter_is_ready_before_its_index`, which runs only by name.
