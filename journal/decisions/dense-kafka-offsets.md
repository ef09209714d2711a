# Dense Kafka offsets: a design that is not built yet

Of this entry, only OffsetDelete and the refusal of a repeated name in CreateTopics exist. The rest is reasoned from the code, and none of its costs is measured.

## Problem

A partition has the [log's offsets](kafka-partitions.md), with gaps. Lag in records and seeks such as "the last 10" are therefore wrong, and tools that divide a range of offsets into tasks get mostly empty ones.
The [voters' counts](partition-counts.md) give a dense end offset, and nothing else: they say neither where a partition's record N is, nor which number the record at a log offset has.

## What kafka-go's suite says

The root package of segmentio/kafka-go v0.4.51 has 160 tests. Each ran in its own process with a timeout of 60 s, `KAFKA_VERSION=3.7.0` and `KAFKA_SKIP_NETTEST=1`, against
`quorlog dev --voters 1 --followers 0 --gateways 1 --base-port 9087` in an empty network namespace. Without `KAFKA_VERSION` many tests return early, and 132 seem to pass.

114 passed before the two changes, and the same 114 after them. `TestConnCreateTopics` now fails only in its cleanup, and `TestClientDeleteOffset` fails before it deletes.

| What the 46 others need | Tests |
|---|---|
| Only DeleteTopics, nearly all in their cleanup | 11 |
| Dense offsets | 8 |
| Both | 3, of which one also needs the broker `localhost` with ID 1 |
| CreatePartitions and DeleteTopics | 2 |
| ACLs, quotas, SCRAM, reassignments or elections | 10 |
| Changes of configs, retention, replica assignments or compaction | 5 |
| The broker `localhost` with ID 1, or a second port with SASL | 6 |
| An empty group without offsets that can still be deleted | 1 |

## Why a translation in the Kafka API is not enough

The smallest design keeps log offsets everywhere, and converts at the edge by scanning from a point with known counts. It fails in three places:

| Conversion | Why it fails |
|---|---|
| The offset in a Produce response | Gateways do not take the feed, so each batch would cost a read of the log. A summary has a batch's count for a partition, and not an append's position in it. Kafka Streams uses these offsets for its checkpoints, so they cannot be omitted. |
| Each commit | The coordinator is a gateway too, and would scan for every partition every 5 s. |
| A seek into old records | Points with known counts cannot all be in the replicated state. One for each 65,536 events is 92,000 a day at 70,000 events a second. Fewer make the scan unbounded. |

## The design

1. **The sequencer numbers the records.** It needs each dense topic's partition count and counters before it orders an append. The [checker of conditions](conditions.md) already has that shape:
   the applied state, plus the changes of unapplied batches, and a wait after an election. The encoder's tallies come too late, so members send each append's tallies in its block.
   This reverses the choice in partition-counts, and its cost on the serial step must be measured first. A receipt then has the first dense offset.
2. **The summary states each partition's first dense offset.** A reader numbers the records of any batch from that batch alone. Released clients skip the entry. A duplicate takes its number from its stored batch.
   A leader may no longer omit a summary, so an append with too many topics for one must be refused.
3. **A seek is a search by log offset.** A probe reads summaries until one has the partition. That is unbounded for a rare partition, so each tally also states the end of the partition's previous one,
   and the leader repeats all counters once in a bounded number of events. Followers can cache those. A sequential consumer needs no search.
4. **A cursor keeps a log offset, and gains the dense one.** Trims and the other APIs use the first, which may be a lower bound from the last repetition of the counters. A write through another API clears the second, and OffsetFetch then searches once.
5. **A trim states each partition's dense start,** from the first repetition after it. OffsetForLeaderEpoch needs the same at a restore's offset.
6. **The choice is a flag of the topic,** set at creation from feature level 4, and only if the topic can have no earlier event. Existing topics and their cursors do not change.
   Records with `quorlog-request-id` that turn out to be duplicates keep their special base offset.

The flag should be a topic's option until the fault tests pass with it, because many existing checks compare Kafka's offsets with the log's.

## DeleteTopics and CreatePartitions

Both break one assumption: a topic never changes. `topic.Registry`, the Kafka API's `topicList` and `partitionEnds`, and `Replica.FindPartitionCount` cache topics for ever, and a topic's ID is the hash of its name.
A member with a stale count would put a key in the wrong partition. Both therefore need a generation in the topic and its ID, which an append states and the sequencer checks, and a lease on each member's cache, as tokens have.

- **Deletion** cannot remove records from the log. It would end a generation, so that a later topic of that name starts at a new first offset, and delete the groups' cursors. Reads by topic through HTTP and the native protocol must then
  start there too. Versioned topics should stay undeletable. Answering success without all this would tell an operator that data is gone which every reader still gets.
- **More partitions** would move old records, because a partition is a hash modulo the count, computed at each read. The topic needs a list of counts, each with the offset from which it holds.

Deletion alone would pass 11 more tests, and needs no dense offsets, so it is the cheaper next step. Its generation and step 6's flag belong in one change of the topic's format.

## OffsetDelete

It reuses the commit of -1, which keeps an owned cursor so that no other token can take the group. The write is conditional on the group's entry, which changes before any consumer learns of a new assignment.
Kafka also answers during a rebalance. Here such a group gets `NON_EMPTY_GROUP`, because a coordinator may then know only some members' subscriptions.
