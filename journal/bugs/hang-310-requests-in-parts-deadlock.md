# Produce requests in parts deadlocked a small gateway

- **Found by:** An independent model tester, in the unreleased fix of [hang-211](hang-211-large-requests-refuse-each-other.md).
- **Symptom:** 16 franz-go producers flushed small records with request IDs to a gateway of 128 MiB. None stored a record until their requests' timeout, for up to 28 s, and that recurred.
- **Cause:** Hold and wait. A request waited for the memory of one batch's appends while it held its remaining encoded batches, and could not be evicted. Decoders left an eighth of the memory free, but a batch may need five eighths.
- **Fix:** That fix is undone. A request with acknowledgements gets a refusal at once if the memory is in use, and can be evicted. The fixes of hang-142, hang-161 and hang-210 remain.
  More headroom would not exclude the deadlock, because requests that are read whole also hold batches without passing that check.
- **Cost:** hang-211 was open again, until its second fix.
- **Tests:** `TestRequestInPartsDoesNotWaitForMemory` and the case `kafka_requests_in_parts_block_each_other`.
