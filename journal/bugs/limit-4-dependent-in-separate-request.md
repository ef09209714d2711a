# A dependent in a separate request is stored after a conflict

This entry describes v0.3.0. [A later change](../decisions/conditions-that-a-request-must-state.md) closed the bug.

This is open. An independent model tester let worker A store a settlement. Worker B sent other content under that request ID, and in a second request a payout whose `after` named it.
The settlement got `request_id_conflict`, and the payout was stored.

**Why no rule can decide.** `after` names an ID and no content, and a request names no sender. In a second history, B sends only its settlement, and A sends the payout, which must be stored because A's settlement is.
The cluster receives the same bytes in both. That holds on one connection too: a connection pool, a proxy or a pipelining HTTP library carries the requests of both workers, and so does a shared Go client.

**Why the window is not narrowed.** A member could refuse an `after` whose ID has just conflicted on the same connection. Behind a pool, that refuses the payout of the worker who won, in exactly the race that request IDs
are meant to settle, and its documented remedy of repeating the settlement may use another connection. Restricting the rule to requests that arrived before the conflict was answered makes the result depend on
a fraction of a millisecond, so no client could rely on it. Neither was built.

Only the sender can supply the missing fact, and both APIs already take it: a line that repeats the predecessor in the same request, or a `Producer`'s chain. The docs now say so.
The case `dependent_request_is_stored_after_conflict` is expected to fail.
