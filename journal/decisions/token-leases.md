# Leases on the list of tokens

## Problem

Three tests from outside made a revoked token work:

- A gateway whose gossip was cut accepted one for 184 s. Its only other source was a fetch every 2.5 to 5 minutes.
- A paused member served one right after it resumed.
- After a restore, a token that had been created and revoked beyond the archive's end was valid again, and `token revoke` did not find it.

The first two have one cause: a member took silence as proof that nothing was revoked. The third has another: a signature alone made a token valid.

## Silence

| Option | Result |
|---|---|
| The leader checks the token of each append | Not built. It adds bytes and a lookup to each append, and does nothing for reads. |
| The count of revocations in the leader's announcements | Not built. It costs nothing, but a resumed member reads old announcements from its socket, so they prove nothing about now. |
| `revoke` waits for every member's acknowledgement | Not built. One dead gateway would block it, unless the wait has a timeout, which is a lease with more bookkeeping. |
| A lease from a voter, on a connection of its own | Not built. It needs 630 more connections, and its own failover and its own test for "no quorum". |
| A lease from the leader, over the uplink | Chosen. The uplink already routes through other voters, survives failovers, and discounts the member's own pauses. |

A lease counts from when the request was sent, so a delayed reply cannot extend it. Each authorization compares it with the clock, in place of two
channel polls. A timer would not do: after SIGCONT, requests can run before it. The leader answers from a heartbeat round that is up to 100 ms old,
so 635 members cause about 340 small requests and 10 rounds a second. Renewing only while tokens are in use was dropped: every real gateway has producers.

An idle secure cluster of 105 members used 0.32, 0.36 and 0.44 cores with renewals, and 0.32, 0.35 and 0.32 without (alternating runs of 15 s on a machine
that was overloaded by other work, so the difference is within the noise). The cost at 635 members is not measured yet.

## No quorum

Followers must serve what they have without a quorum, and no member can tell that from a partition behind which a revocation commits. Both
cannot hold in full. The compromise is by position in the log: a member records the log's end while its lease is valid, and without a lease serves
nothing beyond it. A revoked token can then read only what it was entitled to read before. The limit is needed because a follower that reaches
no voter can still be fed by another follower.

Checking at the start of a request was not enough. On resumption, a tail races with the renewal that would close it, and so does the rest of an
upload. Pages are therefore checked after they are read, bodies after each read, and writes of the replicated state before they are sent.
With either of the first two checks removed, the test of a paused member delivered the new event or stored the line.

## Restore

| Option | Result |
|---|---|
| `revoke` accepts an unknown ID | Not sufficient. The operator needs an ID that the cluster has forgotten, and the token works until then. Kept for the token from `init`. |
| Revocation by name | Not built. A typing error would look like success. |
| A lookup at the leader for each new token | Not built. Without a quorum, a reader could not move to another follower. |
| Members hold the IDs of all listed tokens | Chosen: at most 80 kB, and it fails closed. It also covers a new cluster that reuses credentials. |

A token that a member does not know triggers a renewal, so a new token works at once. The first test without a quorum failed because of this:
it created a token and killed the voters within 2 s, before they had renewed. Admitting unknown tokens in that state would admit lost ones too.
Documenting the limit was not sufficient: the dashboard's test, which creates a token and then loses the quorum, failed on every run.

| Option | Result |
|---|---|
| `token create` always waits for one renewal interval | Only the fallback for a member that the CLI cannot reach. It would add 2.5 s to every token. |
| The count of tokens in gossip | Not built. It shortens the interval, but the command cannot tell when it has ended. |
| `token create` completes a handshake with each member, using the new token | Chosen. It triggers the existing renewal and needs no wire change. It costs one TLS connection per member and token. |
