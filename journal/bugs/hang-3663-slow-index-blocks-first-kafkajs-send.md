# hang-3663: with slow index reads, a kafkajs producer's first send timed out at every retry

- **Found by:** an independent model tester.
- **Symptom:** With index filters beyond `--index-memory` and disk reads of 150 ms, each attempt got `NOT_ENOUGH_REPLICAS`.
- **Cause:** The fix of wrong-3545 ran the 64 lookups of a range one after another, within one deadline of 5 s.
- **Fix:** They run concurrently, and the first result in the range's order counts.
- **Tests:** kafka/slow_index_reads_block_first_kafkajs_send.
