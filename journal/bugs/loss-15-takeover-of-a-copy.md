# Takeovers let a copy's directory win

**Found by** an independent model tester.

**Symptom.** After a power cut, one voter started with a directory from a copy of the cluster. The four intact voters asked for `--take-over`, and then the fifth did. The copy's log replaced an acknowledged event.

**Cause.** No disk records the last commit, so the comparison of commit positions saw no divergence. The copy's incarnations made each intact voter look replaced. And any takeover, whatever
the status had asked about, switched off the check of the directory's origin.

**Fix.** A directory that has not proved its origin compares its log with the ends of its peers' logs, committed or not (`raft/refutation.go`). If it would replace a peer's batch, and a majority contradicts it, it
sends nothing, accepts no attestation, and its status says that it is a copy's. The intact voters see a missing voter. Recording the commit when idle was rejected, because a power cut
just after an acknowledgement would have defeated it. A takeover now vouches for the origin only if the voter's status asked about the origin.

**What remains.** Where the peers cannot refute the copy, the same disks can result from two rollbacks beside an intact directory. That voter alone asks whether its directory is a copy's, and only a false answer loses events.

**Cost.** A voter can ask for `--take-over` twice. If a majority returns from old images and one has a batch that the others replaced, the intact voters take themselves for copies, and `quorlog restore` is the remedy.

**Tests.** `TestTakeoverDoesNotAdmitARefutedCopy`, `TestIntactVotersResumeBesideARefutedCopyAfterAnAttestation`, `TestTakeoverOfANameDoesNotVouchForTheOriginOfItsDirectory`, the simulator's fault `attestTakeovers`,
four planted bugs, and the case `takeover_of_copied_directory_loses_event`.
