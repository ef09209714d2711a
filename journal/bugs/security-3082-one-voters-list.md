# security-3082: a restarted voter admitted a revoked admin token

An independent model tester found it. The voter had missed the revocation, and restarted while it was cut off. It showed that token its status and its profiles, because any one voter's list sufficed for requests that need no quorum.

Such requests now need the merged lists of a majority, of which one has every revocation. A member fetches them in turn anyway until it has a lease.
We first considered the lookup that attestations use, but that waits 3 s for silent voters at each request.

The cost: a restarted member that reaches only a minority shows the reduced status, and refuses `/metrics`. The CLI still shows everything with the admin directory.
That fallback's token expired after 10 minutes, which failed `recover_fails_on_voter_with_fast_clock`, so `recover` now signs it with the admin token's expiry.
A member that is cut off while it runs keeps its last list for these requests, as [security](../../docs/security.md#revocation) states.

Tests: `restarted_voter_admits_revoked_admin_token`, and the scopes of an unconfirmed list in `internal/base/auth`.
