# loss-73: An interrupted recovery hides a replacement with v0.2.0 (fixed for processes of this release)

This entry describes v0.3.0. [A later change](../decisions/requiring-wire-version-3.md) closed the bug.

- **Found by:** The developer of the fix of loss-42. An independent model tester found two more triggers.
- **Symptom:** As in loss-42, a true attestation on the old machine lost 20 acknowledged events.
- **Cause:** v0.2.0 raises a replacement's incarnation by 1, so the old machine's interrupted recoveries outrank it. The peers state no evidence of that if both had one address, if the old machine had just moved, or if they run v0.2.0.
- **Fix:** A voter records the incarnation under which it was last verified. Below feature level 3 it accepts no `--attest-not-restored` unless that is its stored one (R12 in `docs/safety.md`).
  The ordinary statement of `--take-over` is not enough to lift that, because the replacement is gone in all three cases. The status therefore asks a question of its own: that no other directory has run under the name.
  The first version recorded the opposite, that a recovery was incomplete, and so missed every recovery that was interrupted under v0.2.0.
  The record is the last 8 bytes of the state files, which every release ignores, so a rollback reads them. A start with a marker of any release writes it, so a rolling upgrade raises no question.
- **What remains:** The old machine returns and is attested while it still runs v0.2.0, after an interrupted recovery and a replacement that ran v0.2.0. That process decides with its own code.
  With two peers of v0.2.0, no code of this release takes part, so no fix can exist. Peers of this release cannot tell its interrupted recovery from a completed one that they missed. They would have to
  refuse every attested voter of v0.2.0, which cannot ask the question; that was not written. Upgrading the binary before the attestation is enough.
- **Cost:** Below level 3, a voter needs three trusted peers, all four peers, or both attestations if its recovery was interrupted, if its fence timed out, or if it rebooted into this release and has not been verified since.
  A cluster that upgrades across a power cut with a voter missing thus needs one `--take-over` for each of three voters. The first start after an upgrade writes the state files once more.
- **Tests:** `TestOnlyAVerifiedWriteOrAMarkerVerifiesAnIncarnation`, `TestInterruptedRecoveryDoesNotHideAReplacementAtTheSameAddress`, `TestTakeoverAllowsAnAttestationAfterAnInterruptedRecovery`, two planted bugs,
  and five cases that are listed under loss-42. The case `attestation_to_previous_release_loses_events` shows what remains, and is expected to fail.
