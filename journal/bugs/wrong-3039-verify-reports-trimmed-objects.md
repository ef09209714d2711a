# `archive verify` reported a parent's trimmed objects as lost

- **Found by:** An independent model tester.
- **Symptom:** It exited with 1 for a healthy successor.
- **Cause:** It started at the successor's own expiry, whose record the parent had not archived before it deleted.
- **Fix:** It starts at the trim of the checkpoint from which a restore starts. The scrubber made the same mistake, and starts at the voter's trim.
- **Tests:** The case `verify_reports_trimmed_objects_of_parent_as_lost`.
