# hang-2260: All voters wait beside an attested epoch that three of them lack

**Found by** CI's simulator: `go test ./internal/testing/sim -run '^TestSeeds$' -first-seed 547316674 -seeds 1` at `1fc3ecbd`. No safety check failed.

**How it showed.** A, D and E had `WaitReasonUnknownAttestation` and waited for B, which had `WaitReasonClonedDirectory`. C had lost its disk.

**Cause.** A trace of each write of the epochs gave this history:

1. A, B and D fence on an attestation. B takes an attested epoch, which only A and D list.
2. After a power cut, B runs with a copied directory. It reports to the cold start as a learner, and no leader assigns it. E3 drops B's epoch.
3. After another power cut, B returns with the directory of step 1. Its peers deny the epoch, and need its report.

The fix of hang-1901 lets such a directory recover, but both of its conditions failed. B's slot had never been verified under a higher number,
and B's log was ahead of every commit position, although it was a prefix of three peers' logs.

**State.** Open. A fix gave each condition a second proof: a peer's complete epoch that the directory lacks, and a peer's statement that it has the directory's last batch.
The first proof also holds for some intact directories, which lost an acknowledged event ([loss-3680](loss-3680-intact-voter-leaves-its-epoch.md)). So the fix was removed.

**Rejected.** Accepting a log that is merely behind a peer's: that peer's uncommitted tail can be replaced by a log that a clone's wins against.
Discarding the log of a proven lost disk: it may be the last copy if more than two disks are lost.

**Remedy.** Empty the directory of the voter that takes itself for a clone. The peers' warning names this remedy.

**Test.** `TestImageThatMissedAColdStartStallsAllVotersUntilItIsEmptied` shows the stall and tests the remedy.
