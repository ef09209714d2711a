# hang-3130: A preferred leader with a slow link kept leading

**Found by** an independent model tester.

**Symptom.** With `leader-zones`, up to 7,903 of 12,000 appends failed behind the leader's degraded link.

**Cause.** `compareVoters` took any delay of a preferred voter for an accepted distance.

**Fix.** `isDelayAccepted` accepts at most 300 ms, and nothing while the leader limits the credit. The shortest recent round trip was rejected as the measure of distance, because a standing queue raises it. The bound also keeps a preferred voter that reaches only the leader from being chosen.

**Tests.** `slow_link_of_preferred_leader_fails_appends`, `TestPreferredLeaderLeavesOnlyForMoreDelayThanADistance` and `TestPreferredVoterThatReachesOnlyTheLeaderCausesNoElection`.
