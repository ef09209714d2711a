# A gateway rejected its first leader after most voters had moved

**Found by** an independent model tester. The fix of loss-24 caused it.

**Symptom.** A gateway started without a leader, and the three voters in its `--join` then moved. It called the two that stayed another history, and acknowledged nothing until a restart.

**Cause.** Only a `--join` address could confirm a move to `checkFirstLeader`.

**Fix.** Two voters at their stated addresses confirm it too, unless a connected voter at its stated address contradicts them. The others get 2 s to connect.

**Cost.** Such a gateway waits 2 s. A copy that has two voters' addresses is followed if no production voter answers, as in loss-25.

**What remains.** hang-45, which v0.2.0 does not have: only one voter stayed, and it is not in `--join`. Its announcement equals that of a copy's voter at its namesake's address, so accepting it would bring back loss-24.

**Tests.** `TestTwoVotersAtTheirStatedAddressesConfirmAMove`, and the case `gateway_started_without_leader_rejects_moved_voters`. `gateway_started_without_leader_rejects_only_unmoved_voter` shows hang-45.
