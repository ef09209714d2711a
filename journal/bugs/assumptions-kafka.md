# What the Kafka API assumes, and what the sources say

A model that had written none of the code compared it with Apache Kafka at commit 2af3d9adac1 (4.5.0-SNAPSHOT), librdkafka at
a0b50d36e and five tags from 2.1.0 to 2.8.0, franz-go 1.22.3, sarama 1.62.0 and kafkajs 2.2.4. The Java client was read and never run.

## Mismatches

| Assumption | Source | Result |
|---|---|---|
| After `NOT_ENOUGH_REPLICAS` a producer finds another gateway | `Sender.completeBatch`, `rd_kafka_handle_Produce_error`, sarama's `staleMetadata` | **Wrong.** All three retry without new metadata (sarama only if idempotent), and a partitioned gateway also named itself as the leader. No quorum is now `NOT_LEADER_OR_FOLLOWER`, and such a gateway names another one. `TestProducerLeavesAGatewayThatIsPartitionedFromTheCluster` |
| A sequence error is harmless for any batch after a failed one | `Sender.canRetry`, sarama's `handleSuccess` | **Wrong.** It is final in sarama, and without idempotence. A later invalid batch could cause it after a transient failure. `TestInvalidBatchDoesNotMakeAnEarlierFailureFinal` |
| An unknown group is `Empty`, and deleting it succeeds | `GroupMetadataManager.describeGroups`, `DeleteGroupsResponse` | **Wrong.** They are now `Dead` and `GROUP_ID_NOT_FOUND`. `TestKafkaDescribesAndDeletesACursorAsAGroup` |
| A search time fits the log's nanoseconds | kmsg's `ListOffsetsRequest`: 64-bit milliseconds | **Wrong.** A time after 2262 overflowed and could return offset 0. `TestListOffsets` |
| A retry keeps its batch boundaries | kafkajs's `sendMessages.js` | **Wrong for kafkajs.** It rolls its sequence back after any error, so an overlapping `send` takes the failed batch's sequences. See below. |
| Sequences wrap modulo 2^31 | `DefaultRecordBatch` and franz-go's `incrementSequence`, `ProducerAppendInfo.inSequence` | True for Java and franz-go. sarama overflows to a negative number and kafkajs restarts at 0. Both get an error, as from Kafka. |
| Consumers report `POLICY_VIOLATION` | `FetchCollector.handleInitializeErrors`, `rdkafka_fetcher.c`, sarama's `handleResponses` | They do, and keep their position. Java throws `IllegalStateException` with only the number. Documented. |
| Java names a coordinator by 2^31-1 minus its ID | `GroupCoordinatorNode` | No longer; any ID that is not negative works. |

The kafkajs case has no cheap fix. A request ID holds either a batch's last sequence, which names the predecessor, or its first, which
would detect the overlap. Both need a producer table in the sequencer. That table would not make overlapping sends safe either:
the failed batch returns under new sequences, and if the two have equal lengths, no broker can tell it from a new one.
Gateways now [look for the overlap](wrong-10-overlapping-kafka-batches.md) at the start of a run.

## Confirmed

| Assumption | Source | Result |
|---|---|---|
| Each advertised version range overlaps Java's | `validVersions` of all 19 request schemas | True |
| Clients retry `NOT_ENOUGH_REPLICAS`, `NOT_LEADER_OR_FOLLOWER` and `REQUEST_TIMED_OUT` in the same epoch | `TransactionManager.canRetry`, `rdkafka_request.c`, sarama's `retryBatch` | True |
| Other clients keep a stored batch's boundaries | librdkafka's `last_msgid`, franz-go's `frozen`, sarama's `retryBatch`, `Sender.completeBatch` | True. Java splits only after `MESSAGE_TOO_LARGE`, which stores nothing. `TestSplitBatchAndItsSuccessorAreStoredOnce` |
| Clients raise epochs themselves, from sequence 0 | `bumpIdempotentProducerEpoch` in Java and sarama | True. librdkafka instead stops after a sequence error on its oldest batch, as after a restore. |
| A hash can be the leader epoch, although a second restore may lower it | `hasReliableLeaderEpochs`, `rd_kafka_has_reliable_leader_epochs`, franz-go's `maxEpochRewinds` | True. Java and librdkafka ignore epochs below Metadata version 9, sarama copies them, and franz-go accepts a lower one after five reloads. `TestRunningConsumerDetectsARestoreThatLowersTheLeaderEpoch` |
| The leader may change within one epoch | librdkafka's changelog for 2.8.0, and `rdkafka_topic.c` in 2.4.0 | True only below Metadata version 9: 2.4 to 2.6 ignore such a change if they trust epochs. From version 9 on, [they get the epoch -1](../decisions/kafka-partitions.md#protocol-versions). |
| A batch has at most 131,072 records | Default batch sizes: Java 16 KiB, librdkafka 1 MB and 10,000 records; 1 MiB holds about 117,000 | True by default. 10,000 [would reject franz-go's defaults](../decisions/kafka-producers.md). kafkajs sends what one call gives it, and franz-go's `StreamingCompression` merges batches. |
| Session ID 0 turns fetch sessions off | `FetchSessionHandler.handleResponse` | True |
| A redirect may have the high watermark -1 | `FetchCollector.updatePartitionState`, `rdkafka_fetcher.c`, franz-go's `source.go`, kafkajs's `runner.js` | No client moves its position. librdkafka caches -1 until its next fetch. |
| `NOT_LEADER_OR_FOLLOWER` keeps a consumer's position | `FetchCollector`, `OffsetFetcherUtils`, `rdkafka_fetcher.c`, sarama's `handleResponses` | True |
| Groups are classic by default, and retry `COORDINATOR_NOT_AVAILABLE` and `NOT_COORDINATOR` | `ConsumerConfig`, `AbstractCoordinator`, `ConsumerCoordinator` | True |
| A commit passes while a rebalance is prepared, fails while it completes, and passes from outside only for an empty group | `ClassicGroup.validateOffsetCommit` | True |
| Any assignor that all consumers support may be selected | `ClassicGroup.selectProtocol` | Kafka takes a vote among those; here the oldest consumer's preference decides. |
| Session timeouts of 1 s to 30 minutes cover Kafka's | `GroupCoordinatorConfig`: 6 s to 30 minutes | True |
| Java closes an idle connection before 10 minutes | `ProducerConfig`: 9 minutes | True |
| Java uses SASLHandshake 1 and SASLAuthenticate | `SaslClientAuthenticator` | True: it takes the highest advertised versions. |

## The follower scenario

`kafka-follower-fails` once selected whichever member had last answered a fetch. With one gateway that was the gateway, without which
no producer can progress, so that version was wrong. Restricting it to followers relaxes no check, and a run without such a
follower fails. But the last answer could precede an earlier fault, so a kill could hit a follower without consumers. All
Kafka scenarios that select by API now wait for a new answer. The failure of a gateway that serves fetches is covered only by chance.
