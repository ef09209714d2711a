# `/readyz` sorted all cursors

- **Found by:** An independent model tester.
- **Symptom:** With 45,000 cursors, 500 requests without a token got no answer, and took the leader past its memory limit.
- **Cause:** Every caller of `GetStatus` listed and sorted the cursors under the lock of the replicated state: readiness, discovery, Kafka metadata and the renewal of the token list.
- **Fix:** `GetStatus` has no cursors, and no warnings about their quotas, which scan all name patterns. Only the status, `/v1/replicas` and the metrics add them, each with bounded concurrency. Concurrent probes share one status, so they do not queue for the lock of consensus.
- **Cost:** None.
- **Tests:** The case `readyz_without_token_exceeds_memory_limit`.
