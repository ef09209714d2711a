# Damage to an event of an interrupted write passed for a torn write

- **Found by:** The developer of the fix of loss-41, as its remainder. It was then shown on real processes.
- **Symptom:** A voter was killed between the two steps of a write of two batches. It restarted with a stalled disk, and acknowledged the first, an uncompressed event with 1,024 zeros.
  All hosts lost power, one bit of that event flipped, and a true `--attest-not-restored` lost it.
- **Cause:** Only the last record of a write states that the write was durable. The earlier ones are found without it, and had no proof until the next write, or until the log had been idle for 1 s.
- **Fix:** A voter writes `DATA/synced` when it opens its log. A state write no longer outdates that file; only a truncation does. A marker overrules a record from before the last state write,
  and the file is rewritten when a recovery ends with a shorter log, so a repaired loss is not reported again.
- **Cost:** At most one more sync at each start. If v0.2.0 repairs a loss with a shorter log and the host reboots into this release before the log has grown, the voter recovers once more.
- **What remains:** A voter that cannot write the file still starts, so that a full disk does not stop it.
- **Tests:** `TestLossOfABatchFoundAtOpenIsNoTornWrite`, and the case `attestation_loses_damaged_event_of_interrupted_write`. `TestLostLastSegmentIsFoundDirectlyAfterApply` now requires the loss to be found after a state write too.
