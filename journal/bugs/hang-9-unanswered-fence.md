# One full disk kept the cluster down, and the status blamed other voters

- **Found by:** An independent model tester.
- **Symptom:** Three voters rebooted beside one with a full disk. They waited for good, named no voter, and refused `--attest-not-restored`.
- **Cause:** They need a report from every peer, and the full voter's waits behind a batch that it cannot store. A voter had no wait reason during its fence, and an attestation requires one.
- **Fix:** A voter names the running peers that missed its last fence, with the remedies for a full or stalled disk, and accepts the attestation. That starts a new attempt, so that its incarnation loses ties (R9).
- **What remains:** The cluster does not resume by itself. A voter that cannot store counts as missing, and after three reboots a missing voter needs an operator. Letting its state overtake its batches would break R3.
  A restart of the full voter is no reliable remedy, because it soon accepts another batch that it cannot store.
- **Cost:** A disk that needs over 500 ms for a sync is named too, until a longer attempt succeeds.
- **Tests:** `TestRebootedVotersNameAStalledPeerAndAcceptAnAttestation`, and the case `one_full_disk_blocks_recovery_after_reboots`, which now requires both the name and the resumption.
