# Disks without free inodes were reported as stalled

- **Found by:** An independent model tester.
- **Symptom:** Appends timed out instead of getting `storage_full`, and the leader named the cause `disk_stalled`.
- **Cause:** Free space was measured in bytes only, while the next segment failed with ENOSPC.
- **Fix:** `GetFreeBytes` returns 0 for a file system that limits its inodes and has fewer than 32 free. That also applies to the local window, merges, and a follower's cache and key index.
- **Cost:** A reserve of 32 inodes.
- **Tests:** `TestDiskWithoutFreeInodesHasNoUsableBytes`, and the case `disks_without_inodes_are_reported_as_stalled`.
