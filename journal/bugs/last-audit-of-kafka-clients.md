# The last audit of Kafka's clients

An auditor who wrote none of this code read the fixes of [wrong-2040, hang-2041 and wrong-2042](audit-of-the-trail-and-the-restructuring.md), hang-1284, hang-1285,
[loss-2080 and hang-2081](audit-of-dense-offsets-and-topic-changes.md), and the raw system calls on Kafka's connections. It ran the programs as separate processes, and wrote the fixes below itself.

## The promises

1. An acknowledged record is stored at its offset, once and in its producer's order, with or without request IDs. A producer that gives no record up gets no final error.
2. Each group gets every record. A consumer goes back or ahead only after an assignment, and a commit returns with its metadata.
3. An idle partition's end stands still, and a group that has read everything has no lag.
4. Large requests, quorlog's own names, refused configs and clients behind a NAT behave as the manual says.

## hang-2100: A fleet with request IDs did not recover from the loss of its gateways

This is a regression of the fix of wrong-2042, which writes an entry for each partition of each producer that changes its gateway. The namespace holds 10,000.
Each further write listed all of them to evict one, and concurrent writers chose the same one, so all but one failed.

600 franz-go producers sent one record to each of 64 partitions, after two of three gateways were killed. These are single runs, and the last was on an overloaded machine.

| Program | Time until all 38,400 records were acknowledged |
|---|---|
| Without the fence | 3.3 s |
| With it | Only 23,649 after 45 s, and the backlog remained after 90 s |
| With it and 150 producers, which fit the namespace | 3.0 s for 9,600 |
| With it and the fix | 8.9 s |

A gateway now runs one eviction at a time, which deletes the oldest 1,250 entries. A fleet that takes new epochs uses the same path.

| Other option | Why not |
|---|---|
| Fence only Java | librdkafka with a finite `retries` can probably skip a batch in its epoch too, and a fleet of Java producers would stall as before. |
| Fence only in the leader's memory | A change of the leader during the pause would end the fence. |
| Continue if the write fails | That trades a right answer for time. |

## wrong-2101: An abandoned batch that had passed its gateway's check was stored behind its successors

The fix of wrong-2042 let only gateways read the fence. A batch that a gateway had already accepted stayed valid for its 5 s, and the rest of a large batch got new deadlines.
A Java producer with a delivery timeout of 2.2 s gave such a batch up, and the log had the records 0, 2, 3, 1. It happened in 3 of 3 runs, and not without request IDs.

Such a record already names its epoch to the leader, and now also its batch's first sequence. The leader reads the producer's entry once for each batch, and remembers the fence for its term, also after an eviction.
Refusing every sequence below the highest one would have needed no read, but franz-go restarts at 0 when an application purges a topic.
**What remains:** such a restart below a fence whose entry is evicted gets a retriable error until the leader forgets the producer.

## hang-2220: The fix of wrong-2101 refused a restarted producer for ever

franz-go restarts a partition at sequence 0, in the same epoch, after `PurgeTopicsFromClient`. The leader took its records with request IDs for abandoned ones if it had ordered whole batches
of that producer, or remembered a fence whose entry was evicted. Its refusal was retriable, and each retry kept the leader's entry from eviction. One record got about 100 refusals in 10 s, and none before that fix.

The refusal now has its own variant, which the gateway answers like its own check of the fence: with `INVALID_PRODUCER_EPOCH`. The producer takes a new epoch, and sends the records again.

## wrong-2102: A failed record of kafkajs or kafka-python can be stored late

A paused gateway held record 1, which the client reported as failed. The application continued, and the log had 0, 2, 1.

| Client without a software name | Result |
|---|---|
| sarama, pinned to Kafka 2.0 without ApiVersions | Not affected. It takes a new epoch after each failure, which fences the record. |
| kafkajs | Affected. The next record takes the failed one's sequence. |
| kafka-python, with its own version and pinned to Kafka 2.1 | Affected. It takes that sequence again, or a new producer ID. |
| Java before 2.4 | Affected by reading, and not run. It continues with the next sequence, as later releases do. |

**Why no fix exists.** Take the records X and Y with one sequence, and two histories in which the cluster first receives Y and then X:

1. The client sends X, which is delayed, reports it as failed, and sends Y. X must not be stored.
2. The client sends Y, whose response is lost, reports it as failed, and sends X. X must be stored, or the producer fails although it has request IDs.

The requests are equal. A refusal that asks for a retry does not separate them: the client of history 1 has retried X as well, and a Produce repeats nothing from an earlier response.
Closing the connection would do so for a paused process, but not behind a proxy, which can delay a whole connection. Timestamps belong to the application.
A new producer ID is simply a second producer. Old Java's requests equal those of kafkajs, whose overlapping sends return below a stored sequence and must not be fenced.

An application keeps the order if it sends a failed record again, with its request ID, before the next. The case checks that, and `GIVE_UP=1` shows the limit.
It uses only kafkajs. kafka-python 2.3 raises a `TypeError` if a request times out after its batch's delivery timeout, and then sends nothing more to that partition.

## Without a find

| Subject | Check |
|---|---|
| A fence of a batch that was not given up | No client sends a refused batch again before its earlier ones are answered. In the runs below, no producer with a long timeout failed. |
| The other fixes, and the raw system calls | Read, and their cases passed |
| `TestDelayedMetadataResponsePrecedesALaterResponse` | It passes without the code that it names, because its backlog ends first. A new test keeps the backlog, and fails without that code. |
| Random faults | Three runs of 100 s with a trim, two of them with an archive outage and two after the fixes: 31 kills, pauses and drains of leaders, coordinators, gateways and three voters at once. Six libraries had 15 or 16 producers, and seven had a group of two each. All 236,970 records kept promises 1 to 3. |
| Promise 4, and static members | The existing cases were run again. |
