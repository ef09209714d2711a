# The Go client took a timeout for an archive failure, and appended to a copy

- **Found by:** An independent model tester.
- **Symptom:** In a cluster without an archive, a client that had done a filtered read got receipts from a copy of the cluster, if the copy's log passed the client's highest batch 1 to 2 s after it connected.
- **Cause:** It came with the fix of hang-5. The client inferred an unreadable batch from a timeout and a log that was long enough a moment later. It then used a weaker check, or none, and never repeated it.
- **Fix:** A voter whose archive read fails says so, to its own clients and to the members that fetch from it. Only that statement admits the weaker check, and only if the client knows an append at or after the end of the batch.
  The result is provisional. For each session the client asks again for the batch, on a second connection, until a server shows it. A mismatch closes the session, and every later one must show that batch.
- **Cost:** The statement needs wire version 3 between members. An archive that hangs delays the client until its reads fail. After a lost object, the client repeats one read about every 20 s for each session.
- **What remains:** hang-91. After a filtered read and no later append, a client has no evidence but the batch, so it waits for the archive. Admitting it without evidence was part of this loss.
  A copy whose own archive fails at that batch, and that has the same request ID at the same offset, is accepted until the batch is readable.
- **Tests:** `TestTimeoutIsNoArchiveFailure`, `TestUnreadableTipWithoutEvidenceAdmitsNoAppend`, `TestUnreadableTipIsComparedOnceItIsReadable`, `TestTailEndsOnceUnreadableTipIsRefuted`, and the case `go_client_appends_to_copy_that_passes_its_tip`.
