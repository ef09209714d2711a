# A reset discarded the end of an upload with `acks=0`

- **Found by:** An independent model tester.
- **Symptom:** With no fault, kcat exited with 0 while a Metadata response was outstanding, and 3 to 17% of its 100,000 lines were missing.
- **Cause:** The gateway read more slowly than kcat wrote. Its response to the closed socket caused a reset, with which the client's kernel discarded the unsent batches. The next failed write made the gateway drop those that it had received.
- **Fix:** After a Produce with `acks=0`, Metadata responses wait until the socket is empty at a request's boundary, or until another response follows. A reset no longer stops the reading.
- **Still open:** The wait ends after half of the Produce's timeout, and after 15 s at most. A backlog that lasts longer can still lose its end. No gateway can exclude that: the client's close is queued behind its unsent batches,
  so only a write reveals it, and that write causes the reset. Reading ahead only moves the position at which that happens, and without a response the client gives up the connection, which reorders its batches.
- **Cost:** A producer with `acks=0` that saturates its connection gets metadata up to 15 s later, also that of a new topic.
- **Tests:** `TestMetadataResponseWaitsForTheBacklogOfBatchesWithoutAcks`, and the case `kafka_upload_without_acks_loses_records_at_close`, which is now listed under loss-21. `kafka_long_upload_without_acks_loses_records_at_close` is expected to fail.
