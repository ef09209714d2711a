# Rebooted voters waited for the archive beside lagging voters

This remained after the fix of [hang-50](hang-50-lagging-voter-during-archive-outage.md). All voters rebooted while two were behind the others' windows, and the archive could not return the batch at their commit position.
An independent model tester then showed that one lagging voter sufficed if another was empty or down, also after a true attestation.

**Cause.** The current voters could not compare their log with the lagging one's. Three directories of a copy beside two original ones give the same commit positions and the same failed read,
and admitting them would replace acknowledged events. The check ignored the evidence that tells the two apart.

**Fix.** A voter admits such a peer in two more situations (`server/voter/recognition.go`):

- It is trusted, by a marker or an attestation. Recovery already takes that as proof of the directory's origin.
- The peer recognizes it, or a voter with the same log: both have the same incarnations of both. A copy gives its voters new ones. The voters with that log and the empty ones must also be a majority,
  because a voter that joins a copy can store batches before it fences.

Recognition is mutual, because a lagging directory of a copy knows the incarnations of the voters that took no part in it. A voter that is not trusted states only the incarnations on its disk.
The status of voters that still wait names the unreadable batch, both explanations and the attestation.

**What remains.** If every current voter, or the lagging one alone, took a new incarnation while they were apart, their disks are those of a copy and its original. They wait for the archive or an attestation.
The steps of `status_explains_wait_for_archive_beside_lagging_voters` are also those that start a copy from three directories. The only difference is whether the lagging voters' last batch is in the current voters' log, and only the archive has that part of it.
In that state all five voters accept `--attest-not-restored`, and the cluster then resumes without the archive.

**Cost.** From wire version 3, the commit position in the handshake is followed by about 20 bytes. Voters of v0.2.0 recognize nobody. The simulator does not run this rule, which belongs to the driver.

**Tests.** `TestLaggingVoterIsAdmittedOnlyWithRecognitionAndAMajority`, and the cases of hang-51. `status_explains_wait_for_archive_beside_lagging_voters` now gives the three current voters new incarnations, and requires that they wait.
