# Second audit of Kafka's clients

An auditor who wrote none of this code ran the unchanged programs as separate processes, at 1b7db709 and again after the fixes below. It follows [the audit](audit-of-kafka-identity-and-draining.md) that found wrong-1340 and wrong-1400.
Both finds came from reading the code, and need a trimmed log. The random faults showed neither.

## The promises

1. An idempotent producer's acknowledged record is stored once, at its reported offset and in its order, through any gateway. No batch of an old epoch follows a later one.
2. A record with `quorlog-request-id` is stored once, however it is resent. Its reported offset is right, or negative.
3. Keys and all four compressions work.
4. A group skips no record, and goes back only after an assignment. A dead or stopped coordinator takes no partition away.
5. A commit's offset and metadata come back.
6. A partition's latest offset follows its last record, and stands still while it is idle.
7. A draining gateway hands its clients over without a failed record.
8. A trim stops at a group's cursor. A consumer that has read everything stays in range, and a producer whose last batch was trimmed continues.
9. Configs are honoured or refused, 1,000 topics work, quorlog's own names do not leak, and routing works behind a NAT.

## wrong-1720: Java stored records twice in a trimmed log

A gateway that cannot find the predecessor of a connection's first batch answered `UNKNOWN_PRODUCER_ID` once the log had any trim. But that predecessor may only be waiting in a paused gateway.
After that error Java moves all batches in flight to a new epoch. The paused gateway stored its five, the responses were lost, and Java sent them again under other sequences.
It happened in 3 of 3 runs, and in neither of 2 without the trim. Every cluster with a retention was exposed.

Only the producer knows whether the predecessor was acknowledged. After `OUT_OF_ORDER_SEQUENCE_NUMBER`, Java takes a new epoch if it was, and otherwise just retries. So Java now gets that error in every log.

## hang-1721: librdkafka ended after a trim of its last batch

librdkafka takes a new epoch after `UNKNOWN_PRODUCER_ID` only on a batch's first attempt. After a drain's `NOT_LEADER_OR_FOLLOWER` or a killed gateway the batch is a retry, and the error is fatal.
It happened in 3 of 3 runs, and not without the trim. The request ID must also have been freed, for which the case restarts the voters.

librdkafka waits for its batches in flight before it uses another broker, so its first batch on a connection follows only acknowledged ones. The gateway now answers with a retriable error, and stores the retry without a predecessor.

| Other option | Why not |
|---|---|
| Accept every client's batch in a trimmed log | Java's next batch would overtake those in a paused gateway. |
| Do so for every unknown software name, as for librdkafka's other quirks | A wrong guess there costs an error, and here the order. |
| An exact table of each producer's last sequence | It grows with every producer; see [acknowledged predecessors](../decisions/acknowledged-predecessors.md). |

In the same situation franz-go continues, sarama and kafka-python report one batch as failed, and kafkajs fails every later `send` to the partition. None lost or repeated a record. The manual said that all continue, and now has a table.

## What was checked, without a further find

Each random run had five voters, three gateways, two followers, 16 partitions, bursts to another topic and one trim. The machine was overloaded, and the rate was about 2,000 Kafka records a second.
17 idempotent producers used Java, librdkafka, franz-go, sarama, kafka-python and kafkajs. Seven set request IDs, and five of those resent about 1 record in 20. Four had timeouts short enough for new epochs.
Five groups of two used the same libraries but kafka-python. The leader, the coordinator, gateways and followers were killed, paused for up to 12 s, and drained, also two at once.

| Promise | Runs |
|---|---|
| 1 to 7 | Four complete runs after the fixes, with 49 faults and 850,000 records. In two, the trim came early and producers loaded metadata every 2 s, so that they moved with batches in flight. Only producers with short timeouts reported failures. That a coordinator takes no partition away was checked only by its case. |
| 8 | Paused, stopped and running groups of Java and librdkafka that reset to `latest`, on an idle partition, through two trims and a restart of all members |
| 9, and the fixes of wrong-1340, wrong-1400 and wrong-61 | Their cases, 25 with those of other earlier finds |

Five earlier runs ended in errors of the audit's script, before its verdict. Two results looked like finds, and were not:

- confluent-kafka appends a zero byte to the metadata that it commits, and reads beyond metadata that has none. kafka-python read every group's metadata back exactly, with that byte only in librdkafka's group. Two of the four runs flagged that byte, and nothing else.
- `kcat -e` sometimes does not end while its last partition is written every few milliseconds. Its log shows a record in each response, and librdkafka reports the end only after an empty one.

## Not reached

TLS and tokens, producers without idempotence, lost quorums, upgrades and restores were not in the random runs. Kafka itself was not run as a control.
The docs' duplicate of a batch that is given up and resent in a new epoch has one more trigger, which was only argued: its predecessor is trimmed, and a paused gateway stores an earlier attempt just before that epoch begins.
