# The parts of a compressed Produce share one deadline

- **Found by:** An independent model tester.
- **Symptom:** An idempotent kafkajs producer sent 60 MB in one gzip `send`, without request IDs, to a gateway of 128 MiB whose link to the voters carried 50 Mbit/s.
  About half of the records were stored, and every retry got `REQUEST_TIMED_OUT`. Nothing is lost, because the send ends with an error. It failed before the fix of hang-101 too.
- **Cause:** The compressed request is small, so it was read whole, and only `receiveAcknowledgedParts` renewed `arrivalTime`. `startBatches` gave all parts the deadline of 5 s after the arrival.
  A retry spent those 5 s on the stored batches.
- **Fix:** After a part, `renewDeadline` restarts the deadline if it is over 500 ms old, and then locates the remaining batches as for a new request. Renewing it alone would let a paused gateway store a fenced producer's batch.
  They need not join their runs again, because a request has each partition once.
- **Cost:** Each renewal reads the producer's entry for the remaining batches. The client's request timeout, 30 s in kafkajs, still bounds the whole send.
- **Tests:** `TestLaterPartHasItsOwnDeadlineAndEpochCheck` and the case `compressed_kafkajs_send_expires_between_parts`.
