# An index rebuild under load filled the disk for good

- **Found by:** An independent model tester.
- **Symptom:** A voter that rebuilt its request ID index from a slow archive filled its disk, and stayed full after the load had ended.
- **Cause:** Segments were removed only as far as the durable index covered them. The rebuild was slower than the log, and on the full disk the index could not be flushed.
- **Fix:** Archived segments are removed ahead of the index if less than one segment is free. If the index needs the archive anyway, that starts when the log takes half of the space that it could use, or nears the reserve. That alone kept the disk free, but the rebuild then never caught up: it read 4 MiB for each round trip to the archive. Cold reads now grow to 16 MiB while they take 50 to 500 ms.
- **Cost:** Until its next flush, such a voter needs the archive at a restart, and offers no checkpoint. A rebuild takes up to 12 MiB more memory. If the archive is slower than the log, the voter keeps replicating, but is not ready until the load falls or it is replaced.
- **Tests:** `TestLowDiskSpaceRemovesUnindexedSegments`, `TestColdReadsGrowWithLatencyAndShrinkOnASlowLink`, and the case `index_rebuild_fills_disk`.
