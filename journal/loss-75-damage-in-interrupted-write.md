# loss-75: Damage to an event of an interrupted write passes for a torn write (open)

- **Found by:** The developer of the fix of loss-41, as its remainder. It has now been shown on real processes.
- **Symptom:** A voter was killed between the two steps of a write of two batches. It restarted with a stalled disk, and acknowledged the first, an uncompressed event with 1,024 zeros.
  All hosts lost power, one bit of that event flipped, and a true `--attest-not-restored` lost it.
- **Cause:** Only the last record of a write states that the write was durable. The earlier ones are found without it, and have no proof until the next write, or until the log has been idle for 1 s.
- **Fix:** None was written. These were examined:
  - Writing `DATA/synced` at the start would pass the case. Each state write outdates that file, so the same loss would follow a recovery or a vote.
  - One write for each batch with zeros closes it, at two syncs for each such batch, also during a catch-up. It was not measured.
  - Rewriting the last record's header at the start can tear an acknowledged record, if the header spans two sectors.
  - Accepting a `DATA/synced` that only state writes without a truncation have outdated, together with the first, is the likeliest fix. It must not report a loss again that a recovery has repaired.
- **Tests:** The case `attestation_loses_damaged_event_of_interrupted_write`, which is expected to fail.
