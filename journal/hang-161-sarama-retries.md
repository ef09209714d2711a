# sarama used up its retries after a broken connection (partly fixed)

- **Found by:** The race stage of CI.
- **Symptom:** `TestKafkaWithSarama/request_IDs` failed in about 2 of 100 runs under the race detector on busy CPUs, with about 1,000 undelivered messages. The errors were reported to the producer.
- **Cause:** The test breaks the connection, and then gives one batch an unknown outcome. `checkOrder` refused each partition's first batch with request IDs on every new connection, which took the last of three retries.
  sarama's log shows the fourth. It was still compressing a request for the broken connection when its backoff of 100 ms ended. That request's failure closed the new connection, which cost one retry, and another for the next refusal.
- **Fix:** A gateway remembers, for 4,096 partitions of producers, up to which sequence it has acknowledged batches with request IDs. A batch that starts there or earlier has no predecessor in flight, and is not refused.
  Batches after a conflict do not count, because their sequences may be reused. With sarama's log on and four copies on two CPUs, the failures fell from 17 of 78 runs to about 3 of 100.
- **Not covered:** A producer that changes its gateway still gets one refusal. The remaining failures were sarama closing its own connections, which no broker can prevent. A longer `Producer.Retry.Backoff` does.
- **Cost:** Under 1 MiB on a gateway.
- **Tests:** `TestNewConnectionContinuesAfterBatchesThatItsGatewayHasAcknowledged`. `TestKafkaWithSarama` keeps sarama's three retries, with a backoff of 3 s that excludes the remaining trigger.
  A longer backoff alone had been undone as less strict. The default backoff now has its own intermittent case, `slow_sarama_producer_uses_up_its_retries`, which failed in 1 of 7 runs, and in none of 5 with 3 s.
