# An upload with acks=0 lost records after one burst of refusals

- **Found by:** An independent model tester, who reviewed the second fix of [hang-25](hang-25-successors-of-an-unsent-append.md). No release has this bug.
- **Symptom:** After 3 s of a slow link to the voters, each librdkafka producer with `acks=0` stored about 10 records a second. After a minute the gateway reset the connection, and the rest was lost.
- **Cause:** Each refused append had its own retry timer, so the resends came in any order. Since that fix, the forwarder admits only the next sequence of a chain's gap, and it refused nearly all of them again.
- **Fix:** Each run has one `retryQueue` with one timer, which resends in sequence order. New appends join the queue while it is not empty, and cannot overtake a resend.
- **Other senders:** The Go `Producer` resends in order, also in v0.2.0. Both versions had similar receipt counts and waits with and without the fix of hang-25, in six runs each with a slow link.
  `AppendAfter` uses no chain. HTTP uploads and all other Kafka producers resend in a new chain.
- **Cost:** A new append can wait up to 250 ms for the resend of its predecessors, without which it could not be stored.
- **Tests:** `TestAppendsWithoutAcksAreResentInSequenceOrder`, and the case `kafka_upload_without_acks_stalls_after_refusals`.
