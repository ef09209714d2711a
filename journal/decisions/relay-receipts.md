# Receipts through a relay

## Problem

A gateway believed whatever its relay answered. One gateway's credentials could thus acknowledge the appends of thirty others without storing them.

## Options

| Option | Cost for each append | Choice |
|---|---|---|
| The leader replies on the direct connection | A packet and its acknowledgement, which [relays](relays.md) exist to avoid | No |
| The leader signs | Tens of microseconds at each end (not measured) | No |
| A MAC of `event.ContentHash` | Almost none, but a relay can compute collisions of that hash | No |
| HMAC-SHA-256 of the attempt, the events and the outcome | 0.61 µs at each end, and 25 bytes plus the gateway's name | Yes |

`go test ./internal/write/forward -run - -bench ComputeTag` gives that time. At peak load it is 0.04 of the leader's 2.3 cores. A direct append costs one more byte.

Each process sends one random key to every voter, so a relay can still resend to a new leader. A voter stores it under the name in the certificate, and keeps it
after the connection ends: otherwise a gateway that loses its link to the leader would lose its relay too. A wrong or missing tag answers nothing, and causes a bypass.

## What remains

- Refusals have no tag. It would prove nothing, because the relay could obtain a true refusal and then send the append again.
- The leader recognizes a duplicate by its 64-bit content hash. A relay can first store colliding events under the same request ID, and then obtain
  a true receipt for a duplicate. Only a cryptographic hash in every batch's directory would close that, for 8 more stored bytes and about 0.5 µs on every append, relayed or not.
