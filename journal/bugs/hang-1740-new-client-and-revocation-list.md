# hang-1740: a new client did not retry on a member without the list of revoked tokens

A [reproduction of an unexplained failure](../decisions/checks-on-a-slow-machine.md#two-unexplained-failures) found it just after `cluster fork`.

A secure member that has reached no voter answers the discovery with `no_quorum`. The client counted that as a failed connection, and a client that has never connected does not retry those, because its addresses are probably wrong.
That answer proves the address right, so it is now retried. It also replaces a failed connection to another server as the error of the attempt.

We had left the client unchanged because `cluster create` needs the immediate error. That was a wrong guess: it uses only calls that never retry.

Test: `TestNewClientRetriesUntilItsServerHasTheListOfRevokedTokens`.
