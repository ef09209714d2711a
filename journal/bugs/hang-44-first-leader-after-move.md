# A gateway rejected its first leader after most voters had moved

**Found by** an independent model tester. The fix of loss-24 caused it.

**Symptom.** A gateway started without a leader, and the three voters in its `--join` then moved. It called the two that stayed another history, and acknowledged nothing until a restart.

**Cause.** Only a `--join` address could confirm a move to `checkFirstLeader`.

**Attempt, undone.** Two voters at their stated addresses confirmed the move too. A copy at two voters' addresses then captured the gateway ([loss-38](loss-38-two-voters-of-a-copy.md)), which is worse. hang-45 is the same with only one voter that stayed.

**Fix.** One voter confirms the move if it has the incarnation with which it announced the earlier addresses. A copy's voter never has; see [loss-37](loss-37-running-gateway-follows-copy.md).

**Cost.** 8 bytes in an announcement. If every voter that stayed has rebooted, the member still needs `--join`, because it sees exactly what a copy shows.

**Tests.** `TestVoterWithKnownIncarnationConfirmsFirstLeader`, and the cases `gateway_started_without_leader_rejects_moved_voters` and `gateway_started_without_leader_rejects_only_unmoved_voter`.
