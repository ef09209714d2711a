# One replica with blocked paths disqualified the healthy voters

- **Found by** an independent model tester, as a regression of [hang-1](hang-1-leader-that-gets-no-appends.md).
- **Symptom:** With three of five voters running, one replica dropped the large packets that it sent. The cluster committed, but refused every transfer, also that of an unfit leader, and a failover could take 3.6 s.
- **Cause:** A path counted as blocked at both ends, so all three voters were blocked from a majority.
- **Fix:** A voter at least half of whose paths work attributes the others to its peers, and counts them if its own checks arrive. Batches then reach a majority.
  The direction alone would not do, because a leader behind an inbound filter also sends its checks. Nor would the count alone, which could elect a voter whose batches reach no majority.
- **Cost:** None. All voters still count as blocked if large packets reach no majority from any of them, or if most of each one's peers have the fault.
- **Tests:** The `TestOneFaultyVoterOfABareMajority` tests of the simulator, and the case `one_blocked_voter_delays_election_of_healthy_voters`.
