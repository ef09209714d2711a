# loss-342: A voter joins a copy at its peers' cached addresses

- **Found by:** A model, as a variant of [loss-341](loss-341-outdated-stored-addresses.md). v0.2.0 has it too, except after a restart.
- **Symptom:** A voter is paused, or stopped for under 30 s, while the others move and attested copies of them take their IP addresses. It returns while DNS fails and production is stopped, and acknowledges an append into the copy.
  After a pause, slow DNS is enough. The runs had no credentials.
- **Cause:** A dial uses the last good address without waiting for a lookup, so that failovers need no DNS. The voter's log is a prefix of both histories, so the copies look like its peers after a restart.
- **Attempt:** The resolver discarded a host's addresses when a lookup failed. The case still failed, as a dial starts before its lookup ends, and so did `restarted_voters_wait_for_dns`. It was not kept.
- **Not tried:** Waiting for a lookup before each dial makes failovers depend on DNS, and requiring a peer's known incarnation refuses the real peers after a restart during a DNS outage.
  Requiring a successful lookup only for a peer that was attested since the last contact might work, and needs that fact in the handshake.
- **State:** Open.
- **Tests:** The case `paused_voter_joins_copy_during_dns_outage`.
