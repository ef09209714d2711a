# Large Produce requests made each other fail

- **Found by:** An independent model tester reported it as a lead, and another model reproduced it.
- **Symptom:** Eight kafkajs producers each resent 15 MB with request IDs to a gateway of 128 MiB. They had 20 failed attempts and needed 54 s on a busy machine. With 60,000 records each, none had succeeded after 60 s, but there the CPU was a limit too.
- **Cause:** Each request fits an idle gateway, but the parts of several do not. One refused batch, or the eviction of a connection that waited for the leader, made kafkajs repeat its whole request.
- **Fix:** A request that is processed in parts waits for memory, until its own timeout and for 30 s at most. It first finishes the batches that it has started, and reads a batch only if an eighth of the memory stays free, so the waiters cannot fill it.
  It is not evicted while it waits for the leader or for memory, which [hang-210](hang-210-resends-without-acks-deadlock.md) made safe. The same eight producers, run beside the others, had 1 failed attempt and needed 32 s.
- **Cost:** On a gateway whose memory is in use, such a request gets its refusal up to 30 s later, and other clients cannot take its memory meanwhile.
- **Not covered:** Requests that together need longer than their clients' request timeout fail with any amount of memory. A request of up to a quarter of the memory is still refused at once until its first part is stored.
- **Test:** `TestRequestInPartsWaitsForMemory`. There is no case, because the outcome with real processes depends on the free CPU.
