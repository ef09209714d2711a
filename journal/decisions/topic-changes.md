# Deleting topics and adding partitions

## Problem

Kafka's DeleteTopics and CreatePartitions were refused. Of the 46 tests of kafka-go's suite that failed, 16 needed one of them, and so do tools that reset an application or mirror a topic.

Both break one assumption: a topic never changed. The registry, the Kafka API and the leader's encoder cached topics for ever, a topic's ID was the hash of its name, and a partition is a hash modulo the count, computed at each read.
Deletion also cannot remove records from the log. Answering success without hiding them would tell an operator that data is gone which every reader still gets.

What must hold: a record never changes its partition or offset. A member with a stale view acknowledges no record into a partition or a topic that does not exist, and serves no deleted record as one of a later topic.
Follower reads still work without a quorum, and a log that uses neither request pays nothing for its appends.

## A deleted name is never created again

The first version let a deleted name be created again, and last worked at 61ce83d3. [Two audits](../bugs/audit-of-dense-offsets-and-topic-changes.md) traced three losses, a hang, a wrong answer and
consumers that silently skipped records to that, and found a further loss by reading. Kafka's request IDs and its clients' positions both outlast a topic, and each fix in the gateway left a narrower gap.

| Option | Why not |
|---|---|
| Warn in the manual | Running clients create the name again by themselves, and the answers stay wrong. |
| Refuse only automatic creation | An admin's creation has the same effects. |
| Put the generation in Kafka's request IDs, and continue the dense offsets of the deleted topic | A later design needs both. They change two formats, and could not be tested for this release. |
| **The replicated state refuses every write to a deleted topic's key** | Chosen. Its price is that tools which delete and create a topic, such as the reset tool of Kafka Streams, need a new name. |

CreateTopics gets `POLICY_VIOLATION`, because tools take `TOPIC_ALREADY_EXISTS` for success. A repeated deletion succeeds, since it can hit no later topic.
The gateway's checks of duplicates and generations after a Produce, the wait before a creation, the leader's check of a chosen partition, and the generation in the APIs and in topic IDs are gone.
The state keeps a generation of 1 in a tombstone, by which readers notice a deletion. What the sections below say about a topic that is created again describes 61ce83d3.

## The state

A change is a control record of the topic's key. The state machine, not the writer, fills in the offset, because only the record's position in the log separates the events before it from those after it.

- **A deleted topic keeps its key,** with a generation and the offset at which it ended. The same record deletes its groups' cursors.
- **A topic with more partitions** lists each earlier count with its end offset. A record's partition uses the count at its own offset.

| Option for a deleted name | Why not |
|---|---|
| Remove the key | Reads by topic need the offset. A registry that is no longer full would also register a name that has earlier events with a first offset that hides them. |
| A tombstone under another prefix | It frees the slot, but has the second problem too, and needs its own limit, change feed and place in the leader's checks. |
| **A tombstone under the same key** | Chosen. Its price is that the name still counts toward the limits of 1,000 and 4,000 topics. A user who creates and deletes random names reaches those as soon as before. |

## Appends

The first design had each append state its topic's generation. That costs bytes or a lookup in every append, and generation 0 could not be told from an append that states none.
It is also more than Kafka promises: a Produce names its topic, so landing in the present topic of that name is right, if the partition exists there.

The leader therefore refuses only two things: an event of a deleted topic, and a chosen partition that a topic which was created again lacks. Both are part of the existing exemption from
[conditions](conditions.md), so they run outside the serial step, and only once some topic has been deleted. Added partitions need no check, because a stale producer's partition still exists.

An event does not create a deleted topic again. Otherwise a forgotten producer would fix the count at 12 before the admin could create it, and the new topic could have records while members still serve the old one.

Two gaps appeared only when the design met other features:

- A gateway with a stale view answered with the log's offset, in a new topic with [dense offsets](dense-kafka-offsets.md). A Produce now renews the view while its append commits, and looks the offset up if the generation has changed.
- Request IDs outlast a topic, and a Produce response cannot say "duplicate". An import into a new topic would have been acknowledged and invisible. Such records get `INVALID_RECORD`.
  The exact retry of an idempotent batch is still acknowledged: it was stored before the deletion, and an error would make the client send its stored successors again.
  It counts as a retry only if its predecessor is stored before it, since [loss-2080](../bugs/audit-of-dense-offsets-and-topic-changes.md).

## Reads

| Option for a member's cache | Why not, or not alone |
|---|---|
| Ask the leader after each scan | It is exact without clocks, but adds a round trip to each Fetch of a live consumer, and a stream of calls from each follower. |
| Watch the feed for control records | Gateways have no feed, pages omit control batches at their edges, and only the state machine knows whether a record took effect. |
| Poll in the background | 600 idle gateways would call the leader. |
| A lease alone | Without a leader, a member must either refuse all reads by topic, or risk serving new records under the old count. |
| A lease, and without a leader only records older than it | It compares the log's clock with the member's, and a late renewal would refuse reads in logs that never change a topic. |
| The generation in each partition summary | A batch may omit its summary, and each scan would decode it. |
| **A lease, and the latest change's index in each batch** | Chosen |

The lease of 1 s is renewed on demand, in the background once it is half over. A change is acknowledged after 1.1 s, and a deleted name is created again only 1.1 s after its creator saw the tombstone.
A request checks its topics after it has read, so a pause in between cannot matter.

The index needs no clock. One wrapper around the member's reader notes the highest that any page has, and a view before that index is not used. Without a leader the member also inspects
its last batch, so that a reader at a topic's start gets no records whose deletion the member has in its log. What remains is a member that has received nothing since the deletion. That is a stale follower read, and no design that serves reads without a quorum can avoid it.

The costs: a read by topic waits for an election, for up to 1.5 s, where it did not before. In an outage, a member that has missed a change of any topic refuses reads of all topics that can change.
A leader read by topic relies on the lease to know of a deletion, which is the first use of clocks for a read's answer.

## Permissions

Both requests need the admin scope. An `append` token may create topics, but the released tokens of producers must not gain a destructive request, and more partitions reorder the keys of other clients.
Admin tokens can already do everything else. Kafka clients reach only gateways and followers, so those members may now write such a change, but only with an admin's audit note.

## Measurements

All are from a shared development machine. The benchmarks alternate both builds on six reserved CPUs, with one second for each run, and the later build also has dense offsets.

| Log without changed topics | Before, 4 runs | After, 4 runs |
|---|---|---|
| `BenchmarkSmallProduce`, µs | 24.0, 23.7, 19.4, 23.9 | 24.7, 21.3, 20.7, 22.7 |
| `BenchmarkBlocks/relayed-64`, ns | 963, 814, 887, 922 | 965, 695, 756, 786 |

The difference is within the noise, which is about 20%, and both allocate as often as before. A gateway with Kafka producers then called the leader up to twice a second, which it no longer does.

With confluent-kafka and three voters, one deletion or addition took 1.11 s, and one request for 500 topics 1.17 s. An idempotent producer and a group ran through an addition, a deletion, a creation and another addition.
The group got all 4,646 acknowledged records at their acknowledged positions, and a new group got exactly the 2,448 of the new topic.

## Tests

The simulator grows and deletes one topic after another while it appends to them, and tries to create the deleted names again. It has five planted bugs for that.
`TestTopicChangesRaceWithClientsUnderFaults` does the same with real clients. At 61ce83d3 it failed without the check after a Fetch, and without the check after a read by topic.
