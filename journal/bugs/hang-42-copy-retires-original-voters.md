# A copy's voter retires the voters of the original

**Found by** an independent model tester.

**Symptom.** A copy's voter ran at its stopped namesake's address. Production's other voters started, dialed it, and gave up their names.

**Cause.** Their idle logs are prefixes of the copy's, so the comparison of histories passes. The copy's voter is trusted, and its vector supersedes them all.

**Fix, in part.** A voter that has stored its own address as a [former one](loss-37-running-gateway-follows-copy.md) refuses a peer at a former address while that name is connected from another (`isOriginalVoter`).
The voters' uplinks then still followed the copy's leader, so they got the check of loss-37.

**Cost.** After most voters have moved at once, a second process at a former address is refused by the voters that stayed and rebooted, until the owner of its name stops. It had to wait for that before too.

**What remains.** If a voter of the copy is stopped, its namesake in production is admitted, and superseded. The copy's voter sees a voter that returns to its former address with an old disk,
which must be admitted. Refusing it in every case would keep such a voter out for ever, so that was not done. The peer's marker might narrow this further; the admission does not state it.

**Tests.** The case `voters_join_copy_at_address_of_stopped_voter`. `voters_join_copy_with_stopped_voters` shows what remains.
