# Interrupted recoveries hid a replacement that ran v0.2.0

- **Found by:** An independent model tester.
- **Symptom:** A voter lost power during two recoveries, and was replaced by a machine with v0.2.0, which acknowledged 20 events. The old machine returned, asked for `--attest-not-restored`, and formed a majority without them.
- **Cause:** [A replacement outranks such attempts](loss-14-unfenced-incarnation.md) by a large step of its number, but v0.2.0 adds only 1.
- **Fix:** Until its own log has feature level 3, a voter without a marker accepts no attestation if a peer states an incarnation of it that is slightly lower and at another address.
  A peer whose entry was overwritten, for example by that voter's own ask, still states the erased one. This also covers an old machine that ran v0.2.0 itself, which a stored record of the last completed fence would not.
- **Cost:** Below level 3, a voter that moved with its marker or under v0.2.0 waits for the missing voters too, if a returning peer has been down since before the move. Their disks look the same. No format changes.
- **What remains:** See [loss-73](loss-73-replacement-at-same-address.md). A peer also forgets an erased entry if it stores the
  old machine's and then restarts.
- **Tests:** `TestAttestedVoterDoesNotOutrankAReplacementOfAnEarlierRelease`, `TestAttestationResumesBesidePeersThatMissedAMove`, two planted bugs, and the case
  `attestation_loses_events_of_replacement_with_previous_release`. A quarter of the simulator's seeds run below level 3.
