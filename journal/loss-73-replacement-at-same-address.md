# loss-73: An interrupted recovery hides a replacement with v0.2.0 (partly fixed)

- **Found by:** The developer of the fix of loss-42. An independent model tester found two more triggers.
- **Symptom:** As in loss-42, a true attestation on the old machine lost 20 acknowledged events.
- **Cause:** v0.2.0 raises a replacement's incarnation by 1, so the old machine's interrupted recoveries outrank it. The peers state no evidence of that if both had one address, if the old machine had just moved, or if they run v0.2.0.
- **Fix:** A voter stores with each new incarnation that its recovery is incomplete, until it is verified. Below feature level 3 it then accepts no `--attest-not-restored` (R12 in `docs/safety.md`).
  The ordinary statement of `--take-over` is not enough to lift that, because the replacement is gone in all three cases. The status therefore asks a question of its own: that no other directory has run under the name.
  The record takes the place of the vote, which every release overwrites in a recovery, so a rollback reads the file.
- **What remains:** A recovery that was interrupted under v0.2.0 leaves no record. The peers' evidence of loss-42 stays for that, and misses the same three situations.
  Refusing every directory that v0.2.0 wrote last would close it for a machine that returns with this release, and would stop every cluster that upgrades across a power cut with a voter missing. It was not written.
- **Cost:** Below level 3, a voter whose recovery was interrupted, or whose fence timed out, needs the missing voters or both attestations.
- **Tests:** `TestInterruptedRecoveryDoesNotHideAReplacementAtTheSameAddress`, `TestTakeoverAllowsAnAttestationAfterAnInterruptedRecovery`, a planted bug, and three cases that are now listed under loss-42.
  The case `attestation_after_recovery_of_previous_release_loses_events` shows what remains, and is expected to fail.
