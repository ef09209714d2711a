# wrong-442: `verify` reported damage after a kill during a checkpoint copy

- **Found by:** An independent model tester.
- **Symptom:** `verify` exited with 1 and named `index` or `logstate`. The voter then recovered normally.
- **Cause:** Before the copy, a voter deletes its index and some segments. The fix of wrong-110 allowed for that only once the copy was complete.
- **Fix:** The voter first creates `checkpoint/incomplete`. While that file exists, `verify` does not require the checkpoints to cover the removed prefix. It still checks their checksums.
- **Cost:** One empty file, which earlier releases read as no copy. They create it just after the deletion, as this release does on a full disk, so a kill in that moment still gives the false alarm.
- **Tests:** `TestVerifyAcceptsAnIndexThatACheckpointCopyDeleted`, and the case `verify_reports_voter_stopped_in_checkpoint_copy`.
