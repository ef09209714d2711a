# Damage to an event with zeros passed for a torn write

- **Found by:** An independent model tester.
- **Symptom:** Three voters acknowledged an uncompressed event with 1,024 zeros, all hosts lost power, and one bit of it flipped on the only one of the three that returned. A true `--attest-not-restored` lost the event.
- **Cause:** [A last record that fails verification](loss-13-damaged-last-batch.md) counted as torn if it had a sector of zeros, also one that belonged to its data.
- **Fix:** A write that has such a sector, or would after one flipped bit, takes two steps. The first syncs everything but the first sector of its last record. The second adds that sector, whose header
  states that the record's own index is durable. Any damage in that write is then a known loss. The format already had that field, and earlier releases read it as before.
  Writing `DATA/synced` instead was rejected: each state write outdates it, and a full disk may refuse it.
- **Cost:** A second write and sync for such a group. Compression removes long runs of zeros, so that takes an uncompressed batch, or a write whose last few bytes are zeros and start a sector.
- **What remains:** If a truncation or a second power cut removes only the end of such a write, its earlier records have no such proof until the next write, or until the log has been idle for 1 s; see [loss-75](loss-75-damage-in-interrupted-write.md).
- **Tests:** `TestDamageToAWriteWithZerosIsNoTornWrite`, `TestInterruptedWriteWithZerosIsNoLoss`, `TestAttestationDoesNotCountADiskWithADamagedLastBatch`, a planted bug, and the case
  `attestation_loses_event_of_damaged_last_batch@zero_padding`. The simulator's `damageBatch` no longer skips batches that end in zeros.
