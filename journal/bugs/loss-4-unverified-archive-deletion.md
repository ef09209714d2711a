# loss-4: voters deleted the last good copy of a damaged archive object

**Found by** an independent model tester. One byte of an object changed while all five voters had its events. The uploader was then stopped for a moment, and
afterwards no copy of those events was readable.

**Cause.** Only the voter named in `Record.Uploader` read every byte before a removal. The others read an object's index and last byte. That field names whoever wrote
the newest object, so after a change of uploader nobody verified the older ones. The same mistake was in four more places:

- A voter with a full disk removed segments after a probe.
- So did the release of `retained/`, which often is the only good copy. `TestRetainedSegmentsRepairAChangedByteBeforeTheirRemoval` reproduced that loss.
- An object that straddles the first segment was verified only before its first part was removed, which can be hours earlier.
- A checkpoint retained only the batches that the voter knew to be committed. Its last batches can be committed too.

**Fix.** Every removal calls `confirmObject`, which reads every byte of the batches to be removed, and writes a damaged object again. The full disk and `retained/`
now proceed one segment at a time, so that the proof is recent and a failure repeats little. A checkpoint retains the log through its tip.

Segments and objects do not end at the same batches, so a voter often has only a part of an object. A repair takes the other batches from the damaged object itself, without
its index, and compares the result's key with the recorded one before it uploads. Segments without an intact batch, as after a loss of the state files, are removed without a read.

**Costs.** Each of the five voters reads the archived log once, where only one did, and reads the end of a straddling object twice. If an object is damaged both in batches that a voter still has
and in batches that no voter has, that voter removes nothing until the object is put back. No format changes. A voter of an earlier release still deletes after a probe.

**Tests.** The case `damaged_object_is_not_rewritten_after_uploader_restart`, `TestEveryRemovalRepairsTheArchivedCopyFirst` and the rest of `internal/archive/confirmation_test.go`,
and `TestRetainedSegmentsAreRemovedOneAtATimeAfterTheirConfirmation`. The retention of unproven last batches has no test of its own.
