# Kafka partitions as views of one log

## Problem

With one topic and one partition, four workers of a group got 1,793,536, 0, 0 and 0 events, and a producer for `parcel-scans` failed.
The log must stay one order, and the commit path must not slow down.

## Offsets and the end of a partition

Dense offsets for each partition would need a counter in the sequencer and an index from each partition's offsets to the log's, through the archive.
Clients already accept gaps, so a partition has the log's offsets. The hard part is its end offset. Only the last option was built. [Counts in the replicated state](partition-counts.md) have since replaced it for new records.

| End offset | Verdict |
|---|---|
| The log's end | Most clients commit the offset after their last record, so lag would never be 0. A program that reads until `end - 1` would wait for ever. |
| The same, with a transaction marker that clients commit past | franz-go and sarama do not commit past one, and a client that ignores the control flag would deliver it as a record. |
| After the last record, from a table that follows the log | ListOffsets goes to gateways, and 600 of them cannot each take the feed. |
| After the last record, by a bounded search backwards | Chosen. A busy topic needs one small read. The bound is rounded to 65,536 events, so that members agree, and an empty batch moves consumers to it. |

The remaining cost is an idle partition, whose committed offset stays behind with most clients. `cursors prune` would have deleted such a cursor of a running
group, and the example alert would have fired for it. Both now judge a group by its highest cursor.

kafkajs ignores empty batches and repeats its offset. kafka-python 2.0.2 crashes on one, so old Fetch versions get none.
Each connection therefore remembers how far it has scanned each partition.

## Fetching

A filtered read for each partition would scan the log 12 times for one consumer. One pass instead encodes all partitions that the connection asked for in the last 5 s,
because Java and librdkafka omit those of which they hold records. Three of four scans start at the partition that is furthest behind, so that partitions converge.

A random test against a list of each partition's offsets found one bug: an answer from an earlier scan had that scan's high watermark, and told a slow consumer that it was at the end.

`BenchmarkKafkaGroupReplay`, with two followers of four threads, in thousands of records a second:

| Work for each record | 1 worker | 4 workers | Ratio of medians |
|---|---|---|---|
| Decode it as JSON | 207, 172, 166 | 684, 692, 749 | 4.0 |
| Only compare it | 1,140, 1,201, 1,100 | 1,553, 1,719, 1,667 | 1.5 |

In the second row the followers are the limit. Each decompresses and parses the whole log for its workers, which is 55% of its CPU time, and encodes records in 5%.
Only a log that is stored by partition would avoid that.

A replay of `events` fell from 596, 612 and 593 MB/s to 589, 534 and 485, in alternating runs. The cause was not isolated. Its buffers are no longer pooled,
because each partition's now has its own lifetime, and its decodings are now retained for other readers.

## Protocol versions

Metadata was capped at version 8, because Java and librdkafka trust leader epochs from 9 on. Both treat the epoch -1 as they treat version 8, so later versions send that.
franz-go needs the epoch to detect a restore, and is recognized by its name in ApiVersions.

- Wrong guess: listing all APIs in the answer to a too new ApiVersions is harmless. franz-go then never asks again, and never sends its name.
- Wrong guess: Fetch 12 is enough. @platformatic/kafka 2.20 sends topic IDs as names in it once Metadata has IDs, so Fetch 13 is served.

Besides the clients in CI, librdkafka 2.6 and 2.14 and @platformatic/kafka passed the same tests once.

With a paused coordinator, a franz-go group on a partitioned topic resumed after up to 34 s, and one on `events` after 5 to 10 s. In the two runs that were traced, each consumer
waited about 26 s before it tried to join again, most likely retrying a commit. On one partition, the standby has no commit in flight.

## Request IDs in a header

Each such record is one append in its batch's chain.

| Question | Rejected | Chosen |
|---|---|---|
| A resend has a new timestamp, and may have another partition | Not storing them would lose event times, and move records from the partition that acknowledged them. | After a conflict, the gateway compares the stored record without them. |
| The offsets are not consecutive | With Kafka's -1, librdkafka and sarama add each record's index, and report other events' offsets. | A base offset of -131,072 |
| A new gateway cannot name the preceding batch | A state write for each batch would double the commits. A sequence error stops librdkafka and sarama. | One retriable error. Clients retry only from their oldest unanswered batch. |

The first version started all appends of a batch at once. Eight producers that resent 420,000 records exceeded their admission windows, were refused, and sent whole batches again:
about 2,000 records a second at one gateway, with six refusals for each answer. With a window of 2 MiB for each connection there is no refusal, and they resend 28,000 a second.
