# hang-161: sarama can use up its retries after a broken connection (open)

- **Found by:** The race stage of CI.
- **Symptom:** `TestKafkaWithSarama/request_IDs` failed in about 2 of 100 runs under the race detector on busy CPUs, with about 1,000 undelivered messages. The errors were reported to the producer.
- **Cause:** The test fails one batch twice. A trace of the gateway's answers also had several refusals for each run of a batch whose predecessor it had not seen. We infer that sarama resends out of order, and that two such refusals took the batch's other attempts.
- **Fix:** None in the gateway, whose refusal keeps a success from covering an unstored batch. That test now allows sarama 100 retries. It still requires each record once, in order, after exactly three attempts of the failed append.
- **Cost:** The test no longer covers sarama's default of three retries.
- **Tests:** None that fails every time. Without the raised limit, that test shows it now and then.
