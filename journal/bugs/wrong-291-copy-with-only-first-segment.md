# wrong-291: `verify` accepted a copy of v0.2.0 that had only its first segment

- **Found by:** An independent model tester.
- **Symptom:** `verify` exited with 0 for a copy with one of four segments.
- **Cause:** The fix of [wrong-70](wrong-70-verify-of-lagging-voter.md) took a log's only segment for an open one, even if it was full.
- **Fix:** Without `synced`, an only segment counts as open only if it has room for any batch.
- **Cost:** A lagging voter of v0.2.0 whose only segment lacks that room is reported as damaged. Its files are those of such a copy.
- **Tests:** `TestVerifySeparatesALaggingLogFromAnIncompleteCopy`, and the case `verify_accepts_copy_with_only_first_segment`.
