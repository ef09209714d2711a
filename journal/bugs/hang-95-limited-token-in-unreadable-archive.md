# A Go client with a token that is limited to topics waits for the archive

- **Found by:** The fix of [hang-91](hang-91-filtered-read-in-unreadable-archive.md), of which it is the remainder. It is open.
- **Symptom:** That of hang-91, if the last append that the client's read scanned has no event of the page.
- **Cause:** Such a token must not learn the request IDs of other topics, so the page omits the evidence.
- **Options that were rejected:** The page's last event proves nothing about the scanned events after it, which is how loss-60 arose. A hash cannot replace the request ID, because the leader's index hashes the ID with a secret key.
  A request ID that the members encrypt would work, but needs a shared key that survives rotations. It was not tried.
- **Tests:** The case `archive_outage_stops_go_client_with_limited_token`.
