# A corrupt inode stopped the scrubber without a report

- **Found by:** An independent model tester.
- **Symptom:** After one flipped bit in the inode of a sealed segment, the voter reported no damage, and never found the damage in later segments.
- **Cause:** `ScrubNext` retried a segment that failed to open for ever, and only logged that. `EBADMSG` and `EUCLEAN` did not count as damage.
- **Fix:** Both codes match `EIO`. The scrubber records such a segment and continues. The voter warns of it, transfers leadership, and still starts and removes its prefix. It cannot replace the file, because the file system refuses to unlink or rename over a corrupt inode, so the warning asks for a repair of the file system. A voter whose last segment cannot be opened still exits, and its message names `fsck`.
- **Cost:** None.
- **Tests:** `TestScrubberReportsAndPassesACorruptInode`, `TestOpenFailureEndsWhenTheSegmentOpensAgain`, and the case `corrupt_inode_stops_scrubber`.
