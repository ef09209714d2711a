# A gateway rejected its first leader after most voters had moved

**Found by** an independent model tester. The fix of loss-24 caused it.

**Symptom.** A gateway started without a leader, and the three voters in its `--join` then moved. It called the two that stayed another history, and acknowledged nothing until a restart.

**Cause.** Only a `--join` address could confirm a move to `checkFirstLeader`.

**Attempt, undone.** Two voters at their stated addresses confirmed the move too. A copy at two voters' addresses then captured the gateway ([loss-38](loss-38-two-voters-of-a-copy.md)), which is worse. The bug is open, and v0.2.0 does not have it.

**What remains.** hang-45, which v0.2.0 does not have: only one voter stayed, and it is not in `--join`. Its announcement equals that of a copy's voter at its namesake's address, so accepting it would bring back loss-24.

**Tests.** The case `gateway_started_without_leader_rejects_moved_voters`. `gateway_started_without_leader_rejects_only_unmoved_voter` shows hang-45.
