# A copy of the cluster wrote its history into the original's archive

An independent model tester started one production voter on a copy's directory. The other voters refused it, but it uploaded the copy's events, and `restore` returned them.
A whole copy that ran with the original's `--archive` did the same, if the original uploaded nothing afterwards.

## One voter

**Cause.** The archiver started in any phase of recovery.

**Fix.** Every write passes one guard on the store, which requires `PhaseVerified`. That covers uploads, the final upload, repairs, registrations and the key index. `PhaseRestoring` is not enough:
a verified peer admits a voter whose commit position it cannot read from the archive. Reads and the removal of verified segments continue, because a voter that catches up needs the space.

**Cost.** A voter that is stopped while it recovers makes no final upload, and logs the usual warning. One that is still restoring leaves repairs to the others.

## A whole copy

A copy has the original's ID, names, credentials and log, and differs only in its addresses. So does a cluster whose voters have all moved, and that one must keep archiving.
While the original is stopped, no voter can tell the two apart, so the upload cannot be prevented. The wrong result can be, because the operator knows.

**Fix.** A voter that finds no voter at its registered address stores `CLUSTER_ID/moves/TERM` [before its first upload](loss-31-move-recorded-without-upload.md). `restore` stops at the first batch after the latest such term, and prints its offset and time.
`--prefer` keeps what follows, and `--end-offset` discards it. A `--source` that reaches beyond that term answers the question itself.

**Cost.** After a real move of all voters at once, a restore from the archive alone needs `--prefer`. Earlier releases ignore the new key, and do not write it.
A copy with the original's addresses, in a separate network, leaves no sign until the original uploads a different batch.

## Tests

`TestVoterWritesNothingUntilItIsAccepted`, `TestOnlyAMoveOfAllVotersIsRecorded`, `TestMoveIsRecordedBeforeTheFirstUpload`, `TestHistoryAfterAMoveOfAllVotersNeedsAChoice`, `TestRestoreAsksAboutTheEventsOfACopyWithTheSameArchive`,
and the case `refused_voter_uploads_copy_history_to_archive`.
