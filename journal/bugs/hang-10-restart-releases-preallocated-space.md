# A restart released the preallocated space of the last segment

- **Found by:** An independent model tester.
- **Symptom:** With three full disks, reads and cursor writes worked until the voters were restarted one at a time.
- **Cause:** The first write after a start or a leader's change truncated the last segment to its tip, and then allocated the space again. Another program took it in between.
- **Fix:** Bytes after the tip are overwritten with zeros, so the file keeps its blocks. An interrupted overwrite leaves what a torn write of the same records could have left. The file is still truncated if a block is unreadable, or if the file system needs space to overwrite one. `Allocate` accepts ENOSPC for a file that has all its blocks, because XFS reports that on a full disk. No test covers that on XFS.
- **Cost:** The first write after a start or a truncation reads the rest of the last segment, up to 64 MiB of mostly unwritten extents. A truncation into a sealed or hard-linked segment still needs space for a copy of it.
- **Tests:** `TestLastSegmentKeepsItsSpaceOnAFullDisk`, `TestTruncationSucceedsIfOverwritingNeedsSpace`, and the case `restart_on_full_disks_stops_reads`.
