# An unreadable archived batch passed for an equal history

An independent model tester found this by reading. Two voters compare histories at the lower commit position. A copy that has run long enough has that batch only in its own archive.
Started with the original's `--archive`, it could not read the batch, and both sides admitted the connection.

**Cause.** The driver took "not found" from `HasDiverged` for "not diverged".

**Fix.** A voter that is not verified refuses a peer whose position it cannot read from the archive, warns, and answers recovery requests as it does beside a diverged peer.
A verified voter still admits such a peer: its own log is the cluster's, and the peer must be able to copy a checkpoint while the archive is down. That peer writes nothing to the archive until it is verified.

**Cost.** If all voters reboot while the archive is down and [two are behind](hang-50-lagging-voter-during-archive-outage.md) the others' windows, they wait for the archive.

**Test.** `TestVoterOfACopyIsRefusedAlthoughItCannotReadItsArchivedBatches`.
