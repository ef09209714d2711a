# Tokens and their revocation

## Problem

635 members check tokens, and 600 of them store nothing. Status must work without a quorum, a revocation must hold across
restarts, and a gateway must not be able to create a token.

## Format

| Option | Result |
|---|---|
| Random tokens, with hashes in the replicated state | Not built. A restarted gateway could verify nothing without a quorum, and `init` could not make the first admin token offline. |
| HMAC tokens | Not built. Every member that verifies could also create. |
| Ed25519 tokens; the private key stays with administrators | Chosen. A member verifies each token once and caches the result, so a request costs a hash and a map lookup over HTTP, and no lookup on a native connection. |

## Distribution of revocations

| Option | Result |
|---|---|
| Every member polls the leader | Not built: 635 wake-ups and leader reads for each interval, on a cluster that idles at one core. |
| A stream from a voter to each member | Not built: 630 more connections, and each needs a keep-alive to notice a silent voter. |
| Gossip carries the count, and a member that is behind fetches from any voter | Chosen: 4 bytes a packet. The last of 630 members had the list 1.8 s after `token revoke` started (`scripts/measure-revocation`, one run on 14 busy cores). |

The set only grows, so lists merge by union, and a false count costs one fetch a second. Each voter answers from its own copy after a
commit confirmation, so the leader sends no lists. Gossip alone later proved insufficient; see `token-leases.md`.

## What went wrong

- A restarted member holds requests for up to 3 s until it has a confirmed list. A voter that restarted in-process to install a
  checkpoint stopped its fetcher first, so a held request delayed the shutdown by 2.6 s. The voter caught up from followers
  meanwhile, and `archive-replacement --secure` failed. Stopping the fetcher now releases held requests.
- When a token key was removed, a native request could get `unauthenticated` just before its connection closed. Clients take that as
  final, although they already had a new token. The rotation test saw one refused append in 915. The connection now closes with no reply.
- An HTTP client with a kept-alive connection and the old token never recovered. A 401 now closes the connection.
- The first test demanded that a restarted gateway never show its status to a revoked token. Under the race detector on two busy cores, a
  gateway did. Refusing status until a voter is reached would hide the very warning that says why none is. So status stayed open in that
  state, until an audit moved the warning to the log and closed it; see `audit.md`.

## A wiped voter

Two audits saw a just-wiped voter show its status to a revoked token, 3 times in 91,000 attempts. Its own empty list counted as a list after
100 to 500 ms, sometimes before another voter's arrived. A voter without the file now vouches for no list for 2.5 s. It cannot wait for ever,
because the first voter of a new cluster must show for whom it waits.

That left the leak whenever no peer answered in time. The empty list then also admitted admin requests, and went to every gateway that asked.
A test that starts a wiped voter alone got its status with a revoked token. A wiped voter cannot be told from a new one, so the options were:

| Option | Result |
|---|---|
| Accept only the token from `init` | Not built: it can be revoked too. |
| Show a reduced status | Added for `GET /v1/status` and `/v1/members` only, which scripts expect to answer from start-up. A revoked token can thus still learn such a member's name, role and state, and the names of the voters that it waits for. |
| Use a member's certificate in the CLI | Not built: the client would need mutual TLS, and the operator a member's key. |
| Refuse every token, and admit the holder of the signing key | Chosen. No revocation restricts that holder, and the CLI's token permits no more than a member's certificate. |

A voter that starts with an empty log, or has recorded a loss, now never vouches for its own list. The cost is that metrics and the dashboard
get `no_quorum` from a secure cluster that has not formed yet. A voter that is behind or rolled back still misses later revocations until it reaches a current one.
