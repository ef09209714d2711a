# A group hung at a coordinator that was partitioned from the voters

- **Found by:** An independent model tester.
- **Symptom:** A gateway lost its links to the voters only. A consumer of a group that it coordinated read nothing in 75 s, although three other gateways were ready.
- **Cause:** Members chose coordinators among the gateways that gossip lists as alive, and gossip still reached that one.
- **Fix:** The check of a broker now also compares whether it and this member follow a leader. A gateway that alone has had none for 3 s is treated as unreachable until it has one. Requests about a group start that check too.
  A coordinator that finds the reverse refuses heartbeats, so its consumers move. An election or a loss of the quorum affects both sides, and moves no group. The claim still fences commits while members disagree.
- **Cost:** A member that serves groups makes one handshake with each other coordinator every 2 s. Each member finds the partition by itself, so the group of the case resumed after 11 s.
- **Tests:** `TestCoordinatorIsReplacedOnlyWhileItAloneLacksALeader`, `TestHeartbeatWithoutAQuorumFailsOnlyAtAPartitionedCoordinator`, and the bug's case.
