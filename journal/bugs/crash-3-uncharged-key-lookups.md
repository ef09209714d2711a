# Key lookups exceeded the memory limit

- **Found by:** An independent model tester.
- **Symptom:** 48 concurrent lookups in batches of 4 MB took a follower with a limit of 256 MiB to 767 MiB.
- **Cause:** A lookup read and decoded 16 spans at once, and only the resulting page was charged.
- **Fix:** Each span after the first reserves 4 MiB before it is read, and its real size afterwards. Spans that do not fit, or are evicted, are left to the next page. The first needs no reservation, so a lookup always advances, and is charged after its read like any page.
- **Cost:** Concurrent lookups share 4 further reads on the smallest member and 32 on the largest, so they take longer when the reads are slow, as from an archive.
- **Tests:** `TestLookupWithoutMemoryKeepsOnlyItsFirstSpan`, and the case `key_lookups_exceed_memory_limit`.
