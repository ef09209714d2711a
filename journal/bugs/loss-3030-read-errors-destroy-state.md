# Read errors destroyed the state of a trimmed log

- **Found by:** An independent model tester.
- **Symptom:** Four seconds of EIO made every voter delete a file of key versions and overwrite its checkpoint with an empty state. Cursors and versions were gone.
- **Cause:** Any failed read discarded the state as a cache, although a trim had removed the batches that rebuild it.
- **Fix:** `logstate/repair.go` records the failure and deletes nothing. A trimmed state stays in memory, and an untrimmed one is replayed. The voter reads the file again, and tries its own checkpoint, the leader and the archive. A damaged run is replaced by the rename of a verified copy, and a checkpoint only by a state that the local segments continue.
- **The same mistake elsewhere:** A fork left an unreadable checkpoint with its parent's ID, which made it unusable for good. Segments could be removed for a checkpoint whose rename was not durable yet.
- **Rejected:** Treating only checksum failures as damage. A sector that always returns EIO needs a replacement too, and real damage on all voters would still have cost every cursor.
- **Cost:** A replay from the archive after such a failure writes no checkpoint until it reaches the local segments. A damaged state merges no runs.
- **Tests:** `TestOnlyCopyOfTheStateOutlastsReadErrors`, and the cases `read_errors_destroy_state_of_trimmed_log` and `damaged_versions_leave_state_of_trimmed_log`.
