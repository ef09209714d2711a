# A large Produce never succeeded on a small gateway

- **Found by:** An independent model tester.
- **Symptom:** On an idle gateway of 128 MiB, one kafkajs `send` of 60,000 records with request IDs stored about half of them, and no retry stored more. librdkafka retried one batch of 4 MB until its timeout.
- **Cause:** A request held the memory of all its batches and appends until its response, and the batches beyond the budget got a retriable error. kafkajs repeats the whole request.
  The comparison of its resends then needed memory that the same connection had filled, and evicted that connection.
- **Fix:** A request above a quarter of the budget is read in parts of an eighth. A part also ends when its appends have added an eighth. Each part frees its memory before the next starts, and one response answers all.
  A batch with request IDs whose appends add over five eighths gets `MESSAGE_TOO_LARGE` before any of it is stored. That leaves an eighth for the comparison.
- **Rejected:** Pinning the connection while a part waits. The comparison's reads wait for memory without a timeout, so several pinned connections could deadlock.
- **Cost:** Each part waits for a commit. The smallest gateway refuses batches of over about 40,000 records with request IDs, of which it accepted up to 60,000 when idle. With `acks=0` it refuses only what exceeds the whole budget.
- **Tests:** `TestRequestThatExceedsTheMemoryIsStoredOnce`, `TestBatchThatExceedsTheMemoryGetsAFinalError`, and the case `large_kafkajs_send_never_completes_on_small_gateway`.
