# hang-20: A return to v0.1.0 counted as a reboot

- **Found by:** An independent model tester.
- **Symptom:** A voter that was restarted with v0.1.0 during an upgrade waited like a rebooted one, which stopped a bare majority.
- **Cause:** v0.2.0 appended five fields to the marker under the same version, and v0.1.0 rejects trailing bytes in a frame.
- **Fix:** The marker has two frames, written by one `pwrite`. The first is the marker of v0.1.0. The second has the other fields and the first one's hash, so it does not count after an earlier release has overwritten the first. Both released forms are still read.
- **Cost:** A format change. A voter that returns to v0.2.0 sees only the first frame, so for that one start it has the checks of v0.1.0.
- **Tests:** `rollback_to_first_release_counts_as_reboot`, `TestMarkerIsCompatibleWithEarlierReleases`.
