# Rebooted voters waited for the archive beside a lagging voter

An independent model tester rebooted all voters while one was behind the others' windows, and the archive was down or lacked that voter's last batch. The cluster did not resume.
The [refusal of an unreadable history](unreadable-batch-passes-for-equal-history.md) had caused this.

**Cause.** Recovery needs all voters, and no unverified voter admitted the one whose commit position it could not read.

**Fix.** A voter admits that peer once every other voter has proven the same log through that position.

**Cost.** If all directories but one come from a copy whose batches the archive lacks, the remaining voter is admitted without a comparison, as in v0.2.0.

**Left for [hang-51](hang-51-two-lagging-voters.md).** With two such voters the wait remained. A majority instead of all other voters would end it, but would let three directories of a copy replace the acknowledged events of two original ones.

**Tests.** The cases `rebooted_voters_wait_for_archive_beside_lagging_voter@1` and, for hang-51, `rebooted_voters_wait_for_archive_beside_lagging_voter@2`.
