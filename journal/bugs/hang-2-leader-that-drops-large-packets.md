# A leader whose large packets were dropped blamed the others

**Found by** an independent model tester.

**Symptom.** The leader committed nothing for 40 s, and listed the other voters as `catching_up`. After a transfer it could win again with its longer log, and the hold-down then kept it.

**Cause.** The slow leader policy needs the other voters' reports, which use the blocked connections. A stalled commit never ended a term, and `catching_up` was the default of `getBlockerCause`.

**Fix.** The [path checks](hang-1-leader-that-gets-no-appends.md) start a transfer whatever the hold-down, and also before the term's first commit. A voter that is blocked from a majority
accepts no transfer, and asks for pre-votes 2 s after the others. It is not barred, because small appends may still commit when all voters are blocked.
`getBlockerCause` returns `path_blocked` for a voter that is not lagging and whose path is blocked.

`compareVoters` still gives the leader the benefit of a missing report. With these faults no report arrives, so it has no alternative to compare, however it counts them. A missing report
also cannot tell a paused peer from a faulty leader. The path checks can, because they count only while the peer is in contact.

**Cost.** If every voter is blocked from a majority, an election takes 2 s longer, and no transfer is possible.

**Tests.** `internal/testing/sim/blocked_paths_test.go`, the case `leader_with_mtu_black_hole_stalls_the_cluster`, and `leader_large_packets` of `single_faults`.
