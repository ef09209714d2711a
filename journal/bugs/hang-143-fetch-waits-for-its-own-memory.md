# Consumers that started together on small gateways received nothing

- **Found by:** An independent model tester. The defect is older than the fix of hang-100, which exposed it in clusters with followers.
- **Symptom:** 64 kafkajs consumers began a replay through two gateways of 128 MiB. None had a record after 100 s, and the gateways were nearly idle.
- **Cause:** A Fetch holds its page while it searches for the high watermarks. The search needs the same budget, and queued behind the other Fetches, which waited for that page.
  The clients saw closed connections, as the budget's eviction of the holder after 1 s would cause.
- **Fix:** That search ends within 20 ms once any reader waits for memory. This also covers a wait for the lock of another search. As after any failed search, the high watermark is the end of the log.
- **Cost:** While a member lacks memory, a consumer that is behind can see a high watermark above its partition's last record. `ListOffsets` is unaffected.
- **Tests:** `TestFetchEndsItsSearchWhenAReaderWaitsForMemory`, and the case `kafkajs_consumers_read_nothing_on_small_gateways`.
