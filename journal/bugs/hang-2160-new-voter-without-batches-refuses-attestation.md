# hang-2160: A new voter without batches refuses an attestation

**Found by** attestation cases that failed now and then, because they cut the power right after a cluster's first appends.

**How it showed.** A voter that had stored no batch said that its log was from v0.1.0 or v0.2.0, and refused `quorlog recover --attest-not-restored`.

**Cause.** A directory without a committed batch has no feature level and no epoch. It adopts an epoch only from a confirmed peer, and its peers
were confirmed only by the attestation that it had already refused.

**Fix.** It asks for the attestation as soon as a running peer states an epoch, confirmed or not. The rule for trust is unchanged: the attestation
takes effect only when the voter has adopted a confirmed peer's epoch. Any majority has a voter with an epoch once an append has been acknowledged,
because that batch records the commit of the first. Before that, all voters must start, and the warning now says why.

**Rejected.** Adopting an unconfirmed peer's epoch, which may be a clone's. Starting the first epoch in the bootstrap, which would
make a wiped voter wait for an assignment if the first leader then chose a lower level.

**Test.** The case `new_voter_without_batches_refuses_attestation`.
