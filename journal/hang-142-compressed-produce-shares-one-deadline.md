# The parts of a compressed Produce share one deadline

- **Found by:** An independent model tester.
- **Symptom:** An idempotent kafkajs producer sent 60 MB in one gzip `send`, without request IDs, to a gateway of 128 MiB whose link to the voters carried 50 Mbit/s.
  About half of the records were stored, and every retry got `REQUEST_TIMED_OUT`. Nothing is lost, because the send ends with an error. It failed before the fix of hang-101 too.
- **Cause:** The compressed request is small, so it is read whole, and only `receiveAcknowledgedParts` renews `arrivalTime`. `startBatches` gives all parts the deadline of 5 s after the arrival.
  A retry spends those 5 s on the stored batches.
- **State:** Open. The code was read, and no fix was tried. Renewing the deadline alone is unsafe: the epoch must be checked after the deadline starts, or a paused gateway could store a fenced producer's batch.
  A fix must join and locate each part's batches after the renewal, whereas `startBatches` does both once for the whole request.
- **Test:** The case `compressed_kafkajs_send_expires_between_parts`, which is expected to fail.
