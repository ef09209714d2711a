# wrong-3110: `cluster create` called running voters unreachable

An independent model tester found it at `26864944`. On busy CPUs, about 5% of the command's timeouts blamed running voters. That made `cluster_is_created_only_on_request` fail now and then.

`net.Dialer` copies the context's deadline to the socket, which has a timer of its own. If that fired first, the dial failed while `ctx.Err()` was still nil, and the caller took the error for the peer's.

About 100 lines tell their own deadline from a peer's failure in that way, so the fix is in the one place that dials: after an error at or beyond the deadline, it waits for the context's end.
No other code gives a context's deadline to a socket. Handshakes and calls end through the context itself.

Test: `create_blames_running_voters_at_its_timeout`.
