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

# The third audit

Another auditor reviewed the fixes above (3bc23f6c), and ran the unchanged programs at b6ceddd8 and again after the two fixes below, which it wrote itself.

## What librdkafka's source says

Its `rdkafka_broker.c` marks a partition as draining when it joins another broker, and `rdkafka_request.c` does so before each retry. It sends nothing for that partition until no batch is in flight.
But it lowers that count before it puts a failed batch back in the queue, so another broker's thread can send the successor first. That was read, and not reproduced.
So "the first batch follows only acknowledged ones" is not quite true. The fix holds anyway, because the gateway accepts only the retry, and that is sorted behind the earlier batch.

## wrong-1840: Java stored a record twice after a trim of its last batch

This is the trigger that was only argued above, and its window is not "just before the epoch begins" but the whole 5 s for which the leader waits for the predecessor.
The paused gateway states that the predecessor was acknowledged, so its attempt is stored. The other gateway still answers `OUT_OF_ORDER_SEQUENCE_NUMBER`, and Java sends the batch again in a new epoch.
It happened in 3 of 3 runs, and in neither of 2 without the trim.

Every client that names its software now gets the answer that librdkafka got: a retriable error, after which the retry needs no predecessor. The batch keeps its request ID, so no attempt can be stored twice.
That relies on what the order of records with request IDs already relies on: a client retries a batch only once all earlier ones are answered. Two quirks and `UNKNOWN_PRODUCER_ID` are gone.
The retry names its epoch in `after`, so the leader records its sequences. Without that, a predecessor that the client has given up could be stored behind it.

| Other option | Why not |
|---|---|
| Look the batch's own request ID up before the final error | The paused gateway can still store it between that lookup and the new epoch. |
| Fence the old epoch before the final error | Java keeps its epoch if the predecessor is only in flight. |
| Accept the retries of clients without a software name too | kafkajs retries under other sequences, and a leader that has restarted may not see the overlap. |

With an idle producer of each library, a trim and a restart of all members, Java, librdkafka, franz-go and sarama continued without a failed record. kafka-python failed one batch, and kafkajs every later one.
The first attempt at the fix set the epoch before the check of the token, which refuses it in `after`.

## hang-1841: a lost quorum ended a Java consumer

An OffsetFetch without a quorum got `COORDINATOR_NOT_AVAILABLE`. Java 3.6 retries only `NOT_COORDINATOR` and `COORDINATOR_LOAD_IN_PROGRESS` there, and throws any other error from `poll`.
A random run showed the exception, and the case repeats it for a consumer that has just got its assignment. It passes without the outage.
The answer is now `NOT_COORDINATOR`. The other code would keep a client at a gateway that is cut off from the voters.

## The random runs

Each had five voters, three gateways, two followers and 16 partitions, at about 500 Kafka records a second on an overloaded machine. Java, librdkafka, franz-go and sarama had a group of two each, and 13 producers.
Four producers had request IDs and no idempotence, and resent about 1 record in 20. Two were nearly idle, and two had timeouts of 1.5 and 2.5 s. About every third fault killed, paused or stopped three voters.

| Run | Programs | Records | Result |
|---|---|---|---|
| TLS and a token, one trim | Before the fixes | 47,737 | Nothing |
| A retention of 10 s | Before | 63,737 | hang-1841 |
| Upgrade from v0.3.0 in the documented order, one trim | Before | 28,093 | The first two results below |
| Upgrade in a random order with TLS, one trim | After | 50,540 | The last three results below |
| Only gateways paused for 12 to 16 s, some with a killed leader, one trim | After | 54,477 | Nothing |
| TLS and a retention of 10 s | After | 59,242 | The last result below |
| The same with drains too, at 875d59ac | After | 45,345 | Nothing |

No group skipped a record, and no acknowledged record was lost or at another offset. These results are within the manual's promises:

- Commits lost their metadata below feature level 4.
- The latest offset of an idle partition from v0.3.0 moved to the point of the upgrade when a trim removed its record. The manual now says so.
- Java got the exception of hang-1841 once during the upgrade, while gateways of v0.3.0 ran.
- librdkafka with `message.timeout.ms=1500` stored 14 and 22 acknowledged records twice around a lost quorum. When one record times out, it takes a new epoch and renumbers its other batches, whose outcome is unknown.
  A script with ten short outages and no trim repeated that in 1 of 4 runs before the fixes, 1 of 1 after them and 1 of 2 with v0.3.0. The copies always had different epochs, and a producer with the default timeout beside it had none. The manual now names the setting.

Not reached: restores, network partitions, tokens that expire or are revoked under load, and kafkajs and kafka-python in the random runs. Nobody else has reviewed the two fixes.
