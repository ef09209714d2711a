# A Kafka batch was acknowledged after its predecessor was refused

**Found by** an independent model tester. After its gateway had had no quorum for 9 s, an idempotent librdkafka producer with `quorlog-request-id` reported records as delivered that were never stored.

**Cause.** While the token lease had expired, `startProduce` refused a batch before it joined its run. The next batch therefore started a new run, counted as a retry, and was stored.
librdkafka takes a success for the acknowledgement of all earlier sequences.

**Fix.** Every batch with a valid header and topic name joins its run, so any refusal also refuses its successors. Two related gaps are closed:

- A batch counts as a retry only if the previous run had no failed batch before it. Any other is refused once more, and not for ever, because its predecessor may have been stored through another gateway.
- A connection with over 4,096 partitions forgot all its runs. It now keeps those with a pending or failed batch, and closes beyond 16,384 of them.

The record of a failure ends with its connection. That is enough for these clients, by their source:

| Client | What a success covers | First batch after an error, or on another connection |
|---|---|---|
| librdkafka | All earlier sequences (`rd_kafka_dr_implicit_ack`) | The oldest unacknowledged one. It drains a partition before a retry and before it uses a new leader (`rd_kafka_idemp_drain_toppar`). |
| Java | That batch (`Sender.completeBatch`) | A retry waits until it is the oldest (`firstInFlightSequence`). A first attempt need not, which `after` and `checkOrder` cover. |
| franz-go | That batch, and only if it is the oldest (`handleReqRespBatch`) | The oldest |
| sarama | That batch (`handleSuccess`). A missing partition is an error. | It mutes a partition until its batch is answered. |
| kafka-python | That batch (`_complete_batch`) | It has one request in flight. |
| kafkajs | The whole `send`, unless the response has an error | It has one request in flight to each broker, and [reuses a failed batch's sequences](assumptions-kafka.md). |

**Cost.** A producer with request IDs that returns to a connection on which it had failed needs up to two retries instead of one.

**Tests.** `TestSuccessorOfABatchThatFailsAdmissionIsNotStored`, `TestProducerReturnsToAConnectionAfterItsRetryOnAnotherGateway`, `TestConnectionWithManyPartitionsKeepsItsFailedRuns`,
and the case `librdkafka_loses_records_after_quorum_loss`.
