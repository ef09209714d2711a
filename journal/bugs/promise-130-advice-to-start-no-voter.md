# The status advised starting an empty list of voters, or attesting

An independent model tester rebooted all voters during an archive outage, one with a directory from a copy of the cluster. That voter warned "start , or attest…", which invited a false attestation.

**Cause.** The warnings assumed that a waiting voter misses a peer. This one heard them all, and waited because their commits contradicted its log.

**Fix.** While no voter is missing, the warning names the contradicting peers and says that an attestation would be false. Without such peers, it says that all voters answer and what to check.

**Cost.** None. Only the text changed. The voter has refused that attestation since [promise-200](promise-200-contradicted-voter-accepts-attestation.md).

**Test.** The case `directory_of_copy_asks_to_start_no_voter`.
