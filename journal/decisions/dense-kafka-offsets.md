# Dense Kafka offsets

## Problem

A partition had the [log's offsets](kafka-partitions.md), with gaps. Lag in records and seeks such as "the last 10" were therefore wrong, and tools that divide a range of offsets into tasks got mostly empty ones.
The [voters' counts](partition-counts.md) give a dense end, and nothing else: they say neither where a partition's record N is, nor which number the record at a log offset has.

A first design, which was never built, had six parts: counters in the sequencer, numbers in receipts, numbers in the summary, a repetition of all counters, a second offset in each cursor, and a dense start in each trim.
One data structure, a search tree in the log, replaced the last three, and a lookup replaced the receipts. No format changed except the batch's directory and the snapshot.

## Who numbers

| Option | Verdict |
|---|---|
| The Kafka API, by scanning from points with known counts | Rejected. The points cannot all be in the replicated state: one for each 65,536 events is 92,000 a day at peak. Fewer make the scan unbounded. |
| Voters, in an index beside the log | Rejected. It would need its own files, copies between voters, archive objects and restore. |
| The parallel encoders, with a chain of counters between them | Rejected. It spares the serial step a scan, but the simulator does not run those goroutines. |
| The sequencer, in one call for each batch | Chosen. The [checker of conditions](conditions.md) already makes it wait for the state of earlier terms, and for a topic's unapplied records. A term's counters are thus the applied ones plus its own batches. |

The numbers have their own directory entry, and not a field in the summary, which a leader may omit. The entry lists runs of consecutive events, so no conversion decompresses a batch.
It must always fit. Links can be postponed, because a node without children is valid. The rest is bounded by refusing an append above 2.5 MiB with more than 64 such topics.

## Finding record N

| Option | Verdict |
|---|---|
| A binary search by log offset, whose probes read on until they meet the partition | Unbounded for a rare partition |
| The same, with all counters repeated every 65,536 events | Up to 4 MB for each repetition, and a last step of 65,536 events, which may be gigabytes or as many batches. |
| A link to the partition's previous batch | Linear |
| Links like the carries of a counter: each fourth node adopts the three before it, each sixteenth also three such trees, and so on | Chosen. Each node is a child once, so a batch has one link for each partition on average. The state has about 1.5 roots for each level. |

A link states where its target ends in both numberings, so one search converts in both directions, and never reads a trimmed batch to decide. That removed the other formats:

- **A cursor keeps only its log offset.** A commit converts one way, and OffsetFetch the other. Trims, other APIs and transactional cursor moves need no rule. A consumer at the end needs no read, because the last root is its answer.
- **The earliest offset** is the conversion of the log's start, which each member caches.
- **OffsetForLeaderEpoch** is the conversion of its old answer.

The price: a commit that is behind the end reads batches, also in the archive, and a seek needs the leader. A commit whose record is trimmed comes back lower than it was, and still out of range.

## The offset in a Produce response

| Option | Verdict |
|---|---|
| In the receipt | It changes the blocks, the replies and the relays of every append. A duplicate would still need a lookup, because the request ID index has only log offsets. |
| The gateway reads the stored batch | 600 gateways would each fetch most batches. It remains for batches that have left the leader's memory. |
| The gateway asks the leader, which reads the batch's directory | Chosen. One path serves new batches, duplicates and resends. It costs a round trip, and no quorum. |

A gateway has two such calls in flight, which all its connections share. With 64 producers, the medians for 1, 2 and 8 calls were 2.9 to 4.1, 2.1 to 3.7 and 3.4 to 4.3 ms, which is within the noise.
A failed lookup gives a negative offset and no error: a producer without idempotence would otherwise store its batch again.

**Not measured:** the leader's cost for these calls when hundreds of gateways each have few producers, so that no call is shared. Numbers in receipts would remove it.

## Cost

`BenchmarkNumberBatch`, for batches of 512 events of 200 bytes, on the sequencer's thread:

| Appends | ns an event | Bytes an event |
|---|---|---|
| Any, in a log without a dense topic | 0.01 | 0 |
| Of another topic, in a log with one | 39 | 0 |
| One keyed event each | 87 | 2.0 |
| 16 Kafka records each | 30 | 0.3 |

Scanning a single event once instead of twice, with a cheaper set-up, lowered the second and third rows from 65 and 116 ns.

`BenchmarkKafkaDenseOffsets` ran four times, alternating, with three voters, a follower, two gateways and franz-go on six CPUs and a tmpfs. These are the ranges, with the log's offsets and then with dense ones:

| | 20,000 records | 2,000,000 records |
|---|---|---|
| Median Produce of one record, ms | 0.72-0.92, 0.96-1.19 | 0.73-0.76, 0.87-1.14 |
| The same with 64 producers | 2.8-3.4, 3.6-3.7 | 2.1-3.0, 2.7-4.0 |
| Bulk produce, thousands a second | 124-175, 120-157 | 115-174, 105-145 |
| Median seek into a partition of 20 records, ms | 0.5-1.1, 0.9-1.5 | 0.8-1.4, 1.7-2.3 |
| Median seek into a busy partition, ms | 0.8-1.5, 0.9-2.4 | 0.8-1.6, 1.8-2.5 |
| Replay of the 20 records, ms | 4-7, 5-6 | 553-683, 85-116 |
| Replay of all partitions, thousands a second | 217-290, 218-375 | 1,106-1,214, 903-988 |

The last figure showed a mistake. A rare partition jumped to its next record even while the busy ones scanned that range, and then needed scans of its own.
It now jumps only if no busy partition is behind. Two more runs gave 997 and 1,204 with the log's offsets, and 1,236 and 1,268 with dense ones.

One run had 256 partitions and a million records in a directory archive, after a restart of all members. A commit of all partitions took 270 ms instead of 16, and the next one 100 ms.
OffsetFetch took 35 ms instead of 6, the first record of a replay 260 ms instead of 66, and the whole replay 1.9 s instead of 1.4. S3 was not measured.

## The default

CreateTopics chooses dense offsets, because its callers expect Kafka. A topic that its first use creates keeps the log's offsets, as the manual of v0.3.0 promises, and so do the other APIs unless they ask.

## What kafka-go's suite says

The root package of segmentio/kafka-go v0.4.51 has 160 tests. Each ran in its own process with a timeout of 60 s, `KAFKA_VERSION=3.7.0` and `KAFKA_SKIP_NETTEST=1`, against
`quorlog dev --voters 1 --followers 0 --gateways 1 --base-port 9087` in an empty network namespace. Without `KAFKA_VERSION` many tests return early.

114 passed before dense offsets and [topic changes](topic-changes.md), and 132 with both.

| What the 28 others need | Tests |
|---|---|
| ACLs, quotas, SCRAM, reassignments or elections | 10 |
| Changes of configs, replica assignments or compaction | 6 |
| The broker `localhost` with ID 1, or a second port with SASL | 6 |
| Dense offsets in a topic that a request for metadata has created | 2 |
| A commit beyond the partition's end. It would make the group skip records that do not exist yet. | 2 |
| An empty group without offsets that can still be deleted | 1 |
| Nothing: the test calls a nil function of its own | 1 |

## OffsetDelete

It reuses the commit of -1, which keeps an owned cursor so that no other token can take the group. The write is conditional on the group's entry, which changes before any consumer learns of a new assignment.
Kafka also answers during a rebalance. Here such a group gets `NON_EMPTY_GROUP`, because a coordinator may then know only some members' subscriptions.
