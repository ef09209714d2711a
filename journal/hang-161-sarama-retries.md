# hang-161: sarama can use up its retries after a broken connection (open)

- **Found by:** The race stage of CI.
- **Symptom:** `TestKafkaWithSarama/request_IDs` failed in about 2 of 100 runs under the race detector on busy CPUs, with about 1,000 undelivered messages. The errors were reported to the producer.
- **Cause:** The test breaks the connection, and then gives one batch an unknown outcome. `checkOrder` also refuses each partition's first batch with request IDs on a new connection. Those take all three retries. What takes a fourth was not traced; by sarama's source it may close the reopened connection.
- **Fix:** None. Without the refusal, batches could be reordered across gateways. Raising the test's retries was tried and undone, because a second reader found it less strict.
- **Cost:** None.
- **Tests:** That test, with sarama's default retries. It reports this error as an expected failure, and checks everything else as before.
