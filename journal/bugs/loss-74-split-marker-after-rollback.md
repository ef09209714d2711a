# loss-74: A split marker hid restored images from v0.2.0

- **Found by:** An independent model tester.
- **Symptom:** After a rollback to v0.2.0 together with old images of all disks, the cluster reused acknowledged offsets instead of stopping.
- **Cause:** The first fix of [hang-20](hang-20-marker-of-first-release.md) split the marker at every feature level, and v0.2.0 reads only the first frame.
- **Fix:** The marker is split only at level 1, where v0.1.0 can still run. A restart keeps the stored form until the level is known.
- **Cost:** None.
- **Tests:** `rollback_to_previous_release_hides_known_losses`, `TestMarkerIsSplitOnlyAtTheFirstFeatureLevel`.
