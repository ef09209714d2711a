# A member that was behind a trim reached no leader

- **Found by:** The fix of hang-3094, whose lagging voter could not ask the leader anything.
- **Symptom:** A member whose last known batch was trimmed got `no_quorum` on every new connection. A voter recovered through a checkpoint, and a gateway never did.
- **Cause:** A member asks each voter for that batch's checksum before it uses the connection. The voter answered after a timeout of its archive, but not after `problem.Trimmed`.
- **Fix:** It answers both alike, so equal cluster IDs stand for the comparison.
- **Cost:** Such a member cannot tell a copy of the cluster that has trimmed that batch too.
- **Tests:** The cases `gateway_that_missed_a_trim_reaches_no_leader` and `lagging_voter_cannot_replace_its_version_files`.
