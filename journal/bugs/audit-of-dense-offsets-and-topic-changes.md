# Audit of dense offsets, deleted topics and added partitions

An auditor who wrote none of this code read [dense offsets](../decisions/dense-kafka-offsets.md) and [topic changes](../decisions/topic-changes.md), and ran the unchanged programs as separate processes.
It wrote the fixes below itself.

Because of these finds, [a deleted name can no longer be created again](../decisions/topic-changes.md#a-deleted-name-is-never-created-again). That fixes wrong-2182 and limit-2183,
and replaces the fixes of loss-2080, loss-2180 and loss-2181. Their cases now check the refusal.

## The promises

1. A record's partition and dense offset never change, and every Produce, Fetch, search, commit and OffsetFetch agrees with them, through faults, trims and a restore.
2. No read by topic returns a deleted record, and no record is acknowledged into a topic or partition that lacks it.
3. A deletion removes its groups' offsets. A cursor that another API sets moves the group.
4. Only admins delete a topic or add partitions. Limits give clear errors.
5. Other topics, released clients and the rolling upgrade work as before.

## loss-2080: A reload of a topic that was created again was acknowledged and not stored

franz-go must purge a topic whose ID has changed, and then restarts at sequence 0 with the same producer ID. Batches with the same records and timestamps then equal those of the deleted topic,
byte for byte. The leader took them for retries, so all were acknowledged and the new topic stayed empty. With the current time as their timestamp, they were stored.

No gateway can tell such a batch from a retry. A restart begins at sequence 0, so a duplicate from a deleted topic with that sequence now gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, and the producer takes a new epoch.
Refusing every such duplicate would make the real retries of a running producer store their successors twice.

## hang-2081: A cursor before the start of a topic that was created again blocked its group

OffsetFetch took such a cursor for one that a deletion had just removed, and answered with a retriable error. A write of that offset is refused, but an append's cursor move is not, so the error never ended.
OffsetFetch now reads the cursor again, and treats an unchanged one like any other before the topic's first offset.

## wrong-2082: A topic became versioned or dense although the log had its events

A batch lists only its first 1,000 topics, and the state recorded only listed names as unregistered. After one append with 1,010 new topics, the last ten could therefore be created with either option.
The state now takes the other names from the batch's summary. A full list without a summary marks all names, as a registry that was full before feature level 4 does.

## hang-2083: An overloaded gateway refused leader reads by topic

With 500,000 appends a second offered to a leader that ran a quarter of the time, a gateway's calls took more than the 1.5 s of a renewal. Two of three leader reads by topic got `no_quorum`,
while reads without a topic succeeded, as did all reads before the lease existed. By the code, commits failed likewise after 1 s. Both now wait for the leader as long as their request may.
Follower reads by topic and fetches still wait for the renewal, which took 1.5 s each in that overload.

## What held

| Check | Result |
|---|---|
| Seven libraries on a dense topic under 12 faults, compared with the log | All 17,400 records had their offsets in every acknowledgement and delivery. |
| Three producers under 23 faults, while partitions were added or the topic was deleted and created | All 40,218 acknowledged records were stored once, at their offsets. |
| Random requests against a model, with trims, growth, deletions, wiped voters and restarts | No difference in about 20,000 fetched positions, nor in any bound, commit or OffsetFetch |
| 990 dense topics with 256 partitions each, and a wiped voter as their leader | Right offsets |
| A restore, a fork, the rolling upgrade from v0.3.0, its command line, and six kinds of tokens | As documented |

Running Kafka clients created a deleted name again before the admin could, in most attempts. The manual now says so. Groups that kept running did not get all records of a new topic or
of new partitions within 20 s. The second audit traced that.

## The second audit

Another auditor followed those open points. It read the fixes of wrong-2082 and hang-2083, found wrong-2184 beside the first, and wrote the fixes below itself.

### loss-2180: A trim hid the restart of loss-2080

A trim of the deleted topic's first batch frees its request ID. The leader still refused the reload's first batch as an overlap, but only until a restart made it forget the producer's sequences.
That batch was then stored, and the later ones were acknowledged as duplicates: the new topic had one of three records.

A duplicate from a deleted topic now counts as a retry only if its predecessor is stored before it. That covers sequence 0 too, which has none.
The rule trusts the predecessor's request ID, so by reading it misses a reload that adds request IDs to only its first batches and then reconnects.

### loss-2181: A stale view hid the deletion

The check of loss-2080, and that of records with request IDs, ignored a renewal that had failed, as in the overload of hang-2083. The gateway then knew of no deletion, and acknowledged the duplicates.
It now waits for the leader once for each request, and otherwise answers with a retriable error. Only a unit test shows this: the renewal must take 1.5 s longer than the append.

### wrong-2182: A refused batch's successor is stored

The gateway refuses the batch, but the leader has taken it for a duplicate, and stores a successor that is already in flight. franz-go sends its first batch alone, so a reload needs the trim of loss-2180 to get there.
A fix needs the leader to refuse such duplicates, or the generation in the request ID.

### wrong-2184: A read by topic omitted an event of a batch with over 1,000 topics

A full list of topics was assumed to fill the registry, but a reserved name such as `__consumer_offsets` takes an entry of the list and is never registered. An unlisted topic was then registered by its next event,
with a first offset that hid the earlier one. Unlisted topics now register like listed ones. 
The gap remained for such a batch that is also too large for its summary (wrong-2240). A name that may have unregistered events now gets the first offset 0, whichever event or request registers it.
By reading, that also covers a registry that was full of long configs until a deletion.

### Clients that keep running

Each had a metadata interval of 2 s. No Kafka broker was at hand, so the comparison with Kafka rests on the clients' logs and source: the position is the client's own, and a new topic has leader epoch 0 there too.

| Change | franz-go | librdkafka and sarama groups |
|---|---|---|
| Added partitions | All 30 new records | All 30 |
| Created again, with the log's offsets | `UNKNOWN_TOPIC_ID` on each poll, by its design | All 30 |
| Created again with dense offsets, shorter than the old position | The same | All 3 |
| Created again with dense offsets, longer than the old position 10 | The same | The last 20 of 30, as did Java's (limit-2183) |

Topic IDs do not help: librdkafka gets `UNKNOWN_TOPIC_ID`, adopts the new ID, and keeps its offset. The producers of Java, librdkafka and franz-go all finished, with an acknowledgement or an error for each record.
Java holds a record for a missing partition until its delivery timeout, whose default of 120 s would explain a producer that did not finish in the first audit.

A repeated native or HTTP append of a deleted event got its old offset with `duplicate`, as documented. In a versioned topic with dense offsets, six Kafka and HTTP writers stored 7,029 records through five kills of the leader.
None of their 4,999 conflicts was stored, and all 10,984 receipts, with those of repeated records, had the right offset.

## A second reading of wrong-2240 and hang-2220

It found no bug. Topics that were registered late, after a registry full of configs, returned every event on real processes.
One duplicate seems possible by reading, and was not reproduced: it needs a purge in franz-go, a batch with and without request IDs, a delayed earlier attempt, and a leader change before the new epoch commits.
