# Authenticating gossip

## Problem

Members find voters through gossip. With only a shared key, any gateway could announce a false address for a voter, or its death at the
highest incarnation, which no refutation can exceed. Replay must fail across restarts, and gateways have no disk for counters.

## Who may state what

| Option | Result |
|---|---|
| A shared HMAC key only | TLS still rejects the false address, but every gateway loses its uplink while it dials there. |
| Each record carries its member's certificate and signature | Not built: about 500 bytes on a record of 80, and 635 x 635 chain checks at a cold start. |
| Confirm a changed address with a TLS dial | Not built: a gateway can proxy that dial, and new members could not list a dead voter. |
| One Ed25519 key for voters and one for followers, beside the shared key | Chosen. Only 35 records have the 64 extra bytes, and a member checks each signature once. |

The signature covers the incarnation, which only the member raises, and not the state, which others set. Signed records outrank unsigned
ones, or a gateway could take a voter's name by stating the gateway role.

## Replay

| Option | Result |
|---|---|
| Timestamps | Needs synchronized clocks, and leaves a window after a restart. |
| A challenge for each new pair | Not built: three packets for most gossip, whose receivers are random. |
| A counter, and the receiver's process ID | Chosen. Senders already know that ID from the receiver's record. |

A packet for an earlier process changes nothing. If it is a ping, it is still answered, since a restarted sole voter has no seed and
is found only that way.

## Cost, and a bug

An idle secure cluster of 635 members used 1.05 cores, and a gateway 21.5 MB (one run of `dev --secure` on a busy machine). Without
credentials the figure was 1.0 cores.

The first such cluster did not become ready in 50 s. The receive buffer had no room for the envelope, so every full packet was truncated and
failed its HMAC. Small clusters passed all tests, because state exchanges repaired the loss; the large one spent its CPU time on their
TLS handshakes.
