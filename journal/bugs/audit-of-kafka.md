# Audit of the Kafka API after v0.3.0

An independent model auditor listed the promises of docs/kafka.md and docs/kafka-groups.md, read the changes, and ran the programs as separate processes.
The machine was overloaded throughout, with a load average of 250 to 630 on 32 CPUs.

## Promises and checks

`kafka_libraries_outlast_random_faults` records what three producers send and what 14 consumers of seven libraries receive: Java 3.6, librdkafka 2.14, franz-go, sarama, kafka-go,
kafkajs and kafka-python. The topic has 32 partitions, most of them sparse, in a log with about 25 times as many other events.

| Promise | Check |
|---|---|
| An idempotent producer's record is stored once, in order, at its acknowledged offset | Each acknowledgement against a native read |
| A Fetch that skips ahead skips no record | Each consumer's record follows the partition's previous one, except once for each assignment |
| A group gets every record through any failure, and through the upgrade | The union of its consumers' records. Java's and librdkafka's are static and cooperative. |
| The latest offset follows the partition's last record | ListOffsets against a replay by kcat |
| A pattern gets each record once, clients spread over the gateways, and large commits succeed | The cases of the finds below |

After the last fix, five runs with 65 faults and 115,873 records passed, as did the control. Two of them began with a rolling upgrade from v0.3.0.
No run, before or after, skipped or reordered a record, or stored one twice. Groups did read uncommitted records again after an assignment: up to 17% of a run's records, and 20% in an upgrade.

## Finds

Each has a case that failed before its fix, and passes with `CONTROL=1`.

| Bug | What happened | Fix |
|---|---|---|
| wrong-830 | Patterns of librdkafka and kafkajs got 20 records for 10. | [Their lists omit `events`](../decisions/kafka-honour-or-refuse.md#names). |
| hang-831 | At level 4, all 48 hosts with a default `client.id` used one gateway. | [That gateway states the ID as shared](../decisions/kafka-routing.md#without-the-clients-address). |
| hang-832 | A coordinator that was silent for longer than the session timeout ended every static librdkafka consumer with a fatal error. They commit without a member ID then, and the next coordinator, which now knows the members, fenced that. | An empty ID is unknown, and not fenced. |
| wrong-833 | kafka-python's iterator repeated records when its gateway changed without a fault. It delivers both responses if two fetches for one position end together, and the former gateway went on serving. | The former gateway refuses that library's fetches for 3 s. |
| hang-834 | A commit that outlasted its timeout wrote the same first partitions at each retry. A busy machine stayed at 10,841 of 12,000 cursors, and a distant gateway at 791 of 2,560. | New values are written first, and a large commit has up to 20 s. |
| wrong-835 | The same iterator still repeated records after its gateway's pause, and did so once without any fault. Its heartbeat thread can complete a fetch while the next is being built, which would explain that. `poll` did not. | [Two more rules, and a limit](../decisions/kafka-python-iterator.md). |

The first guess was that wrong-833 explained all of kafka-python's repeats. Four more runs failed after its fix, and then the control, so the random case now calls `poll`, and the iterator has cases of its own.
Skipping the unchanged offsets of a commit would make hang-834's commits cheap. It was rejected, because the write also refuses a delayed earlier one, and tells `cursors prune` that the consumer runs.

## Left as they are

- **The high watermark can fall by 1** once the log's end is confirmed again. The position itself would tell `kcat -e` that it has read everything, and an error would stop consumers during an election.
  ListOffsets, from which clients take positions, fails instead of guessing.
- **A partition that has been idle since before level 4 can keep a constant lag.** The true end needs a scan of the archive, and is below what v0.3.0 reported. The lag is only too high, and ends with the next record or commit.

## Replaced tests

All of them were read against their earlier forms. One was less strict: `consumer_of_many_topics_stalls_silently` no longer reset any offset. It does again, for the original 250 topics.
`TestSearchByTimeReadsABoundedPartOfTheLog` allows one more event, which is exactly the one that a read by time now needs. The three cases of limits assert a warning or a refusal instead of the impossible result.

The random case had three faults of its own. Its checker counted a consumer's first record in a partition as a jump only sometimes, librdkafka's log broke a line of its output, and its set-up allowed 60 s for a JVM that took longer to start.

## Not reached

Restores and the resends of refused batches under overload were only read, and covered by their existing cases. Topic configs, large requests and `quorlog-origin-id` were only read.
No run had credentials, producers without idempotence, Kafka Streams, or more than 11 members.
