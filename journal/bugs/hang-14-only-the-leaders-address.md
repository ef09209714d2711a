# A new member knew only the leader's address

**Found by** an independent model tester.

**Symptom.** A gateway or follower that started while its link to the leader was down never served, although it reached four voters.

**Cause.** `adoptChoice` stated only the leader's address, and a stated address excludes gossip's. The others would have come from the leader.

**Fix.** The member takes every voter's address from the chosen seed, at its start and when it has lost its leader. Each voter must still prove that it holds the leader's commit.

**Cost.** None.

**Tests.** `TestSeedReportListsTheLatestAddressOfEachVoter`, and the case `new_gateway_never_uses_another_voter`.
