# A leader that no append could reach kept leading

**Found by** an independent model tester.

**Symptom.** A firewall dropped the packets to the leader's port, or its link dropped large packets. Every append stalled, and all five voters reported a healthy cluster.

**Cause.** Heartbeats are small, and use connections that the leader dials. Appends are large, and use connections that others dial. Nothing measured that path, and a leader
without appends has no stalled commit.

**Fix.** Each voter dials a third connection to each other voter, and sends a check of 9,000 bytes on it every 500 ms. Package `pathcheck` marks a path as blocked if the peer is in contact
but either side's checks have failed for 2 s. A leader that is blocked from a majority for a further 700 ms transfers leadership, with a backoff that outlasts its term. Both ends warn.

Padding the existing probes would have been less code. But where every path drops large packets, it would break the connection on which small batches still commit.
Without the 700 ms, a fault of all paths caused one useless transfer, because the leader could notice it before its successor.

**Cost.** Four more connections and 72 kB/s out of each voter. The checks need wire version 3 at both ends, so the paths to an earlier release count as working.
With two voters down, the other two cannot elect a successor, and the leader stays.

**Tests.** `internal/testing/sim/blocked_paths_test.go`, the tests of `internal/detect/pathcheck`, and the cases `leader_behind_inbound_filter_stalls_all_appends`,
`leader_with_mtu_black_hole_stalls_all_appends` and `leaders_with_blocked_paths_are_replaced_in_turn`.
