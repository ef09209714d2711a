# A full quota stopped existing cursors

- **Found by:** An independent model tester.
- **Symptom:** At the byte limit, a cursor could not advance from offset 100 to 200.
- **Cause:** The offset is a varint, and `chargeQuota` refused its next byte.
- **Fix:** From feature level 3, the quotas limit only creations. Existing cursors may use twice the bytes, which holds the longest offset and owner in each. Earlier levels decide as their releases do.
- **Cost:** A snapshot can be up to 4 MiB larger, and still fits one frame.
- **Tests:** `TestExistingCursorGrowsBeyondAFullQuota`, and the case `full_cursor_quota_blocks_existing_cursors`, which now waits for feature level 2 or higher.
