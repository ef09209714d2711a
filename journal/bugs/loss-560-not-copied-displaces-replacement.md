# A true `--attest-not-copied` also took the name from an intact replacement

- **Found by:** An independent model tester.
- **Symptom:** A voter was replaced, and the replacement acknowledged events with two voters whose disks were then rolled back. After a power cut, the old machine returned and asked for `--attest-not-copied`. For about 1 s after the only voter that knew of the replacement had started, it still asked for that. A true answer then made it the leader, and 5 acknowledged events were lost.
- **Cause:** The voter quarantined that peer's messages, but `FindWaitReason` still returned `WaitReasonUnprovenOrigin`, which hid the takeover question. The answer includes a takeover, which neither the warning nor the flag's help said.
- **Fix:** While the name is disputed and unattested, `FindWaitReason` returns `WaitReasonTakeover`, so the voter refuses `--attest-not-copied`. The warning and the help say that the attestation includes a takeover.
- **Cost:** A voter with a disputed name and an unproven origin needs two attestations, also in that second. No format changes.
- **Test:** The case `not_copied_displaces_replacement`, which fails without the fix.
