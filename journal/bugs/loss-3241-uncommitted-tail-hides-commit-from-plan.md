# An uncommitted tail hid a commit from the restore's plan

- **Found by:** An independent model tester.
- **Symptom:** A crashed leader's 30 uncommitted events stood in for 20 acknowledged ones that the manifest stated. The plan listed no loss, and `--min-end-offset` passed.
- **Cause:** Both compared offsets with the end of the merged log, unproven batches included.
- **Fix:** The manifest's commit proves the batch with its index and checksum, and is a loss if it exceeds the proven end. A tail that it contradicts does not count toward `--min-end-offset`.
- **Rejected:** Comparing `--min-end-offset` with the proven end always. The last acknowledged batch usually has no proof, so the documented value would fail with a complete directory.
- **Cost:** A manifest of v0.4.0 has no checksum. If it states an unproven batch's offset, the plan lists a possible loss.
- **Tests:** `TestManifestShowsWhatTheArchiveLacks`, and the case `uncommitted_tail_hides_committed_events_from_plan`.
