# loss-301: A kept takeover hid a later replacement that ran v0.2.0

- **Found by:** An independent model tester, who reviewed the fix of loss-73.
- **Symptom:** A voter got the `--take-over` that R12 asks for, was paused, and was replaced by a machine with v0.2.0. On its return it accepted `--attest-not-restored`, and 20 acknowledged events were lost.
- **Cause:** The answer is a statement about the past, but never expired. The replacement's incarnation was lower, so nothing else showed it.
- **Fix:** The answer expires when the voter hears a peer again after a time without a majority. A fixed lifetime was rejected, because a replacement needs only seconds. The answer also no longer outlasts the installation of a checkpoint, unless the voter is attested as intact.
- **Cost:** A voter that is answered before most voters run, or that then loses them for 1.1 s before it recovers, asks again.
  The case `upgrade_across_power_cut_resumes_after_attestations` therefore waits until its three voters hear each other.
- **What remains:** By reading, a suspension that the monotonic clock does not count goes unnoticed if the voter hears its peers again within 1.1 s. No case shows that.
- **Tests:** `TestAnswerAboutReplacementsExpiresWithoutAMajority`, and the case `kept_takeover_hides_replacement_with_previous_release`.
