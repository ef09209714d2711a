# An import could not pass a version that the destination did not expect

- **Found by:** An independent model tester.
- **Symptom:** The export of a trimmed versioned topic failed at its first line. After a failover, one key that both clusters had changed stopped the whole copy, at every repeat.
- **Cause:** Each exported version became a condition, and the first failure ends a `Producer`.
- **Fix:** The import reads each key's version first, and stores an event only directly after its predecessor. A key that is new in the destination starts at version 1.
  An append that conflicts is omitted and listed, with the later appends of its keys, whose numbers could otherwise match by chance. A repeated run reads the versions of stored appends, so it sends the same bytes.
- **Rejected:** Resending the pending appends after each conflict, which takes time in proportion to conflicts times the window. Dropping the versions, which would store a second refund.
- **Cost:** Unless the log is empty, one read and about 300 bytes of memory for each key, and a lookup and a read for each append of a key that exists. One at a time, those took 20 s for 10,000 events, so they overlap. Keys take that memory in an empty log too.
  With a token that cannot read, a conflict still stops the run.
- **Tests:** The cases `export_of_trimmed_versioned_topic_cannot_be_imported` and `copy_after_failover_never_passes_version_conflict`, and `TestImportMapsVersions`.
