# A new gateway followed a copy at one voter's address

**Found by** an independent model tester.

**Symptom.** A gateway started while production had no leader, and a copy's voter had the address of its stopped namesake. The gateway chose production, and then appended to the copy.

**Cause.** It dialed all addresses that its seeds stated, and the first report of a leader replaced them, although it contradicted them.

**Fix.** `checkFirstLeader` rejects a first leader unless most of its voters have the addresses that the seeds stated, or have confirmed since. The check precedes the adoption of the cluster ID.

**Cost.** If most voters move between a member's start and its first leader, the member waits up to 8 s longer, for a `--join` address to confirm the move.

**Tests.** `TestFirstLeaderMustHaveTheVotersOfTheSeeds`, and the case `new_gateway_follows_copy_at_address_of_stopped_voter`.
That case keeps production's voters from dialing the copy's, because one that had missed the last commit would run into hang-42.
