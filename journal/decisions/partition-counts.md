# The voters count each partition's events

Fixes wrong-700.

## Problem

A group that had read everything showed a lag of 196,608 on each idle partition, and Kafka Streams therefore never gave a new instance a task.
A member found a partition's end by [searching the log's last events](kafka-partitions.md), and reported the start of that window if it found nothing.
That start moved with the log. A restarted consumer of an idle partition also made its member scan everything since the partition's last record.

The leader sees every event, so it can state what the members guessed.

## Who counts

| Option | Verdict |
|---|---|
| Voters decode each batch | Rejected. Four more machines would decompress and parse the whole log. |
| The sequencer keeps the counters | Rejected. It is the one serial step, and a new leader would still need them from the log. |
| The leader's encoder writes a summary of each batch, and the replicated state adds them up | Chosen. Encoders run in parallel, and already parse each payload for its topics. |

The summary is a second directory entry without events. All released clients skip those, and a case reads such a log with the client of v0.3.0.
The sums are part of the snapshot, so a checkpoint, a restore and a trim keep them.

**A partition depends on its topic's count, which the leader may not know yet.** The topic's first event registers it, and a creation can be in flight ahead of the batch.
Waiting for that commit would stall the pipeline. The summary instead has the unreduced hashes of such a topic, at about 8 bytes an event, and each voter reduces them when it
applies the batch. The same form lets the leader skip the lookup while the state's mutex is held. The summary also names the count that the leader used, so
a wrong one, from a checkpoint of another history, restarts the topic's count instead of corrupting it.

## Events that are not counted

Each topic has an offset from which its counts are exact. It is above 0 after the rise to feature level 4, for a topic that had events before its creation, and after a batch without a summary.
A leader builds those for a moment after the rise, and when one append has thousands of long topic names and would exceed the batch limit.

| End of a partition without a counted event | Verdict |
|---|---|
| That offset itself | Needs no search, but every group would have a lag after the upgrade, and kafkajs could never reach it. |
| The true end, from a scan of all history | It needs the archive, and is lower than what v0.3.0 has reported and Java consumers have committed. |
| The old search, with its window fixed at that offset | Chosen. It equals the last answer of v0.3.0, and stands still. A group that committed below the window keeps a constant lag until the next record. |

That lag lasted for ever on a partition that is no longer used. Lowering the end, from a scan of all history, would make it fall. Instead the group's coordinator scans from the committed offset after an OffsetFetch,
in the background and once, and moves the cursor to the first counted offset if the partition has no record in between. The consumer caused the same scan at each start.
The write is conditional on the cursor's version and uses the requester's token, so a monitor that does not own the group changes nothing.

A trim must start that search at the log's first offset. Dense offsets can start only where the counts are exact.

## Fetch

A member caches the leader's answers, each of which proves that a partition has no record from its end to some end of the log. A stream past that end jumps there, without a scan.
The member asks again after a seek, once a second, and when a consumer that is behind the log has passed the cached end. The first design asked only once a second.
It could not then say whether such a consumer was at the end, and had to report a high watermark that later fell.

That guess, the position plus 1, remained for a member whose leader did not answer within 500 ms, and so for any election after a pause. A Fetch now waits 1.5 s longer, once for each outage.
Beyond that, the alternatives are worse (reasoned): the position or -1 tells `kcat -e` and franz-go programs that they have read everything, and an error stops reads from followers during an outage.

`quorlog cursors`, the status and the alert `QuorlogCursorBehind` use the same ends. `cursors prune` took a lag of 0 for a running reader, which now holds only for the whole log.

## Cost

`BenchmarkPartitionSummary` encodes the directory of 512 events in 2 topics of 12 partitions. The machine was heavily loaded, so these are the first quartile and the median of 60 alternating runs, in ns an event:

| Appends | v0.3.0 | Without a summary | With one | Bytes added to a batch |
|---|---|---|---|---|
| One keyed event each | 170, 213 | 152, 160 | 163, 170 | 113 |
| 16 Kafka records each | 56, 59 | 53, 56 | 55, 57 | 65 |

That is about 10 ns for a keyed event and 2 ns for a Kafka record, of the leader's 20 µs for an append. A voter applies a batch with 24 partitions in about 1 µs, without an allocation.
A first benchmark of the whole encoding was useless: page faults of its result varied by more than the summary costs.
