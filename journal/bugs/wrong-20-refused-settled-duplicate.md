# A Producer stored an append after one that it reported as refused

**Found by** an independent model tester. A `Producer` sent a new append, a duplicate and another new one while the leader lost its quorum. The duplicate ended as `ErrRefused`, and its successor was stored.

**Cause.** `settleDuplicate` lets a chain pass a duplicate at once, and holds the reply until the earlier appends commit. `StepDown` and the expiry of an attempt refused
that duplicate, because its own request ID was in no uncommitted batch. Its successors were, and the next leader committed them.

**Fix.** Both answer a committed duplicate that its chain has passed with `outcome_unknown`. Uploads and Kafka producers use the same chains.

**Cost.** None. Senders retry an unknown outcome with the same request ID.

**Tests.** `TestDuplicateWithAnOrderedSuccessorIsNotRefused`, and the case `producer_stores_after_a_refused_duplicate`.
