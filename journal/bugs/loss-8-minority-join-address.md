# One `--join` address in a copy won during an outage

**Found by** an independent model tester.

**Symptom.** Five addresses in `--join` were production's, and one a copy's. While production had no leader, a new gateway joined the copy and appended to it.

**Cause.** A seed without a leader counted for no cluster, and `selectCluster` waited only 3 s for such seeds.

**Fix.** Such a seed counts for the voters that it states. The member joins the voters that most seeds support, with or without a leader, and waits on a tie.
The leader that a majority of the seeds later reports replaces a choice that has never led to one.

**Cost.** A member starts up to 3 s later if fewer than half of its seeds answer. It waits for as long as equally many seeds state different voters.

**What remains.** If no address of the right cluster answers for 3 s, the others decide. The member sees the same as with a list of which most
addresses are outdated, and `--join` accepts such a list.

**Tests.** `TestSeedsWithoutALeaderCountForTheirVoters`, and the case `minority_join_address_wins_during_outage`.
