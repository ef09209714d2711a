# promise-452: A tail exited beside restarted members that answered `no_quorum`

- **Found by:** An independent model tester.
- **Symptom:** After all members were killed, `tail` exited although a follower and a gateway had restarted and waited for the voters.
- **Cause:** Such a member has no cluster ID, or cannot check the token, so its handshake fails. Only completed handshakes renewed the tail's deadline.
- **Fix:** A failed connection race in which a member answered `no_quorum` renews it too, if the client knows its cluster and no server gave a permanent error.
  Counting each such answer would hide the errors of the other servers, such as a failed archive.
- **Cost:** A running tail waits for as long as its only reachable members have joined no cluster.
- **Tests:** The case `tail_exits_beside_restarted_members`, which uses credentials with `SECURE=1`.
