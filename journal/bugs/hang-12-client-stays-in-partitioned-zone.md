# Go clients stayed among gateways that were cut off from the voters

- **Found by:** An independent model tester.
- **Symptom:** Appends failed with `no_quorum` for as long as the client's zone was cut off, although it could reach healthy gateways.
- **Cause:** Each cut-off gateway named its own zone, and those addresses displaced the healthy ones. Failures expired after 30 s, in which a client tries about eight servers.
- **Fix:** Addresses from a member without a leader displace no others. Those that a gateway or follower without a leader names rank behind the rest for 30 s, or until a voter or a member with a leader names them.
  No failure expires while servers keep answering with errors, so the search reaches every known server.
- **Cost:** In a long loss of the quorum the search also reaches the voters, with one handshake each in a cycle. It does not wait there, so that clients are on gateways when the quorum returns.
  If all known gateways are cut off, each still costs up to 4 s before the client tries a voter that is not in `Servers`.
- **Tests:** `TestServersNamedWithoutALeaderRankBehindOthers`, `TestFailuresExpireOnlyAfterTheSearch`, and the case `client_stays_among_partitioned_gateways`.
