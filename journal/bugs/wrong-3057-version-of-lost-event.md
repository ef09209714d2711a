# A restored cluster accepted the version of a lost event

- **Found by:** An independent model tester.
- **Symptom:** A worker had read version 2 of a payment, which a failover lost. The new cluster gave version 2 to a refund, and then accepted the worker's refund too.
- **Cause:** The history guard covered offsets and cursor moves, and epochs differ between clusters. Versions had no guard.
- **Fix:** In a restored or forked cluster, an expected version above 0 needs the cluster ID, over HTTP, Kafka, the Go client and the CLI. Version 0 needs none, because it states that the key has no event.
  Before a refusal the request ID is looked up, so the retry of a stored append still gets its receipt.
- **Rejected:** Refusing only versions that the new cluster wrote itself. After a repeated failover, a restored version may have the number of one that the first successor wrote.
- **Cost:** Writers in a restored cluster must name it, unless members run with `--allow-unpinned-reads`. The Go client applies the guard itself, so the client of v0.4.0 has none.
- **Tests:** The case `version_of_lost_event_is_accepted_after_failover`, `TestRestoredClusterNeedsItsIDForAnExpectedVersion` and `TestExpectedVersionAfterARestoreNeedsTheClusterID`.
