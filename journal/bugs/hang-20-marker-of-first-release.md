# hang-20: A return to v0.1.0 counted as a reboot

- **Found by:** An independent model tester.
- **Symptom:** A voter that was restarted with v0.1.0 during an upgrade waited like a rebooted one, which stopped a bare majority.
- **Cause:** v0.2.0 appended five fields to the marker under the same version, and v0.1.0 rejects trailing bytes in a frame.
- **Fix:** At feature level 1, the marker has two frames, written by one `pwrite`. The first is the marker of v0.1.0. The second has the other fields and the first one's hash, so it does not count after an earlier release has overwritten the first. Both released forms are still read.
- **First attempt:** Two frames at every level. An independent model tester showed that v0.2.0 then took the marker for one of v0.1.0, missed five restored images, and reused offsets (loss-74). From level 2 on, the marker is therefore that of v0.2.0.
- **Cost:** A format change. A voter that returns to v0.2.0 at level 1 has the checks of v0.1.0 for that one start.
- **Tests:** `rollback_to_first_release_counts_as_reboot`, `TestMarkerIsCompatibleWithEarlierReleases`.
