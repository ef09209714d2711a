# sarama used up its retries after a broken connection

- **Found by:** The race stage of CI.
- **Symptom:** `TestKafkaWithSarama/request_IDs` failed in about 2 of 100 runs under the race detector on busy CPUs, with about 1,000 undelivered messages. The errors were reported to the producer.
- **Cause:** The test breaks the connection, and then gives one batch an unknown outcome. `checkOrder` refused each partition's first batch with request IDs on every new connection, which took the last of three retries.
  sarama's log shows the fourth. It was still compressing a request for the broken connection when its backoff of 100 ms ended. That request's failure closed the new connection, which cost one retry, and another for the next refusal.
- **Fix:** A gateway remembers, for 4,096 partitions of producers, up to which sequence it has acknowledged batches with request IDs. A batch that starts there or earlier has no predecessor in flight, and is not refused.
  Batches after a conflict do not count, because their sequences may be reused. With sarama's log on and four copies on two CPUs, the failures fell from 17 of 78 runs to about 3 of 100.
- **Not covered:** A producer that changes its gateway still gets one refusal. The remaining failures were sarama closing its own connections, which no broker can prevent. A longer `Producer.Retry.Backoff` does.
- **Why the rest is a limit:** In 26 runs of the end-to-end test with the default backoff, under the race detector on two shared CPUs, each run's gateway logged one kind of refusal, the test's own unknown outcome.
  All passed, but sarama's log had up to 8 failed attempts for the one break. Its old and new senders share one `Broker`. Each late error of one closes the other's connection, and the next attempt fails with
  `broker not connected` before it reaches a socket. The end-to-end test therefore keeps its backoff of 3 s.
- **Cost:** Under 1 MiB on a gateway.
- **Tests:** `TestNewConnectionContinuesAfterBatchesThatItsGatewayHasAcknowledged`. `TestKafkaWithSarama` keeps sarama's three retries, with a backoff of 3 s that excludes the remaining trigger.
  A longer backoff alone had been undone as less strict. The default backoff has its own case, `slow_sarama_producer_uses_up_its_retries`, in which sarama gave up in 1 of 7 runs, and in none of 5 with 3 s. It checks that each missing record is reported.
