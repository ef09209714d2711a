# A damaged last batch passed for a torn write

**Found by** an independent model tester.

**Symptom.** Three voters acknowledged an event, all hosts rebooted, and one bit of the event flipped on one of the three disks. That voter and
the two without the event asked for `--attest-not-restored`. The attestation was true, and the event was lost. A clean shutdown made no difference.

**Cause.** `recoverTip` took bad bytes for damage only below an index that a later record or the marker proved durable. The last write has no
later record, and a reboot removes the marker. The voter therefore cut the batch silently, and counted as intact.

**Fix.** Two kinds of evidence now make that a known loss, which no attestation overrides.

- Records are written over zeros, in whole sectors, so a torn record has a sector of zeros. A record that fails verification without one is damaged (`segment/torn_write.go`).
- A voter writes the end of its log to `DATA/synced` when the log has been idle for 0.5 to 1 s, and at shutdown (`voterstore/synced_index.go`). That exposes zeroed
  or truncated batches too. The record names the state file's counter, so any truncation outdates it, also one by an earlier release.

Counting every cut tail as a loss was rejected: a power cut under load tears writes on several voters, and with one voter missing the rest could then never resume.

**What remains.** A sector of zeros in the last write, within a second before a power cut, leaves the same bytes as a write that never completed. So does damage to
such a write whose data has a sector of zeros. Only a second sync before every acknowledgement could tell them apart. The attestation still vouches for that.

**Cost.** One 4 KiB write and sync after each pause of the log, outside the commit path. A new file, which earlier releases ignore. A voter with such damage recovers
as a lost disk, and a single voter stops instead of dropping the batch.

**Tests.** `TestLastRecordIsLostUnlessATornWriteExplainsIt`, `TestLossOfARecordedLastBatchIsNoTornWrite`, `TestAttestationDoesNotCountADiskWithADamagedLastBatch`, the simulator's fault
`damageTailAfterPowerCut`, two planted bugs, and the cases `attestation_loses_event_of_damaged_last_batch@power_cut` and `attestation_loses_event_of_damaged_last_batch@clean_shutdown`.
`TestTornWriteDoesNotExposeARecordInsideAnEvent` imitated a torn write with a flipped bit, and now drops a sector.
