# Voters dialed the voters of a copy that gossip listed

**Found by** an independent model tester. The loss below was a lead, which the fixing model reproduced.

**Symptom.** Beside a copy with merged gossip, one killed voter retired all the others: they dialed its namesake, whose incarnations superseded theirs.
A rebooted production voter also joined the copy, and replaced an acknowledged batch with the copy's.

**Cause.** `listAddresses` tried gossip's address after those of the incarnation and of `--voters`. An idle log is a prefix of its copy's, so the comparison of histories passed.

**Fix.** A voter dials only the incarnation's address, that in `--voters`, and those of voters with an open connection to it or to one of its peers.
Peers report theirs in a new frame, so voters that move together still find each other. The `voters` of a status omit gossip's addresses too.

**Cost.** The frame needs wire version 3. Voters of earlier releases still dial gossip's addresses.

**Tests.** The cases `killed_voter_retires_all_beside_copy` and `restarted_voter_joins_copy`. `voters_that_moved_together_find_each_other` covers the new frame.
