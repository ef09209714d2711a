# promise-3132: A transfer to a distant voter elected another

**Found by** an independent model tester.

**Symptom.** `leader-zones` had no effect for a zone 100 ms away.

**Cause.** The other voters gave the named successor 60 ms, which is less than its round trip and its sync.

**Fix.** They wait for `successorTimeout`, 400 ms. That costs time only if the successor fails between its last answer and its campaign.

**Tests.** `leadership_never_reaches_distant_leader_zone` and `TestLeadershipReachesADistantPreferredVoterInOneElection`.
