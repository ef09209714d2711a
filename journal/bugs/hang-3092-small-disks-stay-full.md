# Small disks stayed full after an outage of the archive

- **Found by:** An independent model tester.
- **Symptom:** The archive had the whole log again, and two voters with smaller disks never caught up.
- **Cause:** `freeFullDisk` stopped at a peer's base, and peers with larger disks keep more. Besides, on a disk below 512 MiB the local window alone reached into the reserve.
- **Fix:** The limit is also the leader's record of the archive, and each segment is still verified there. The window leaves the reserve and two segments free.
- **Cost:** A voter with less than 768 MiB for its log keeps fewer archived segments.
- **Tests:** `TestWindowLeavesMinFreeBytes`, and the case `voters_with_small_disks_stay_full_after_archive_outage`.
