# What a Kafka client asks for is honoured or refused

Fixes wrong-701, wrong-702, wrong-703, hang-704, promise-707 and promise-708, and makes limit-6 enforceable.

## Problem

The first runs of Streams, Connect and MirrorMaker showed that the API accepted what it then dropped, and that quorlog's own names surprised Kafka's tools.

## Topic configs

| Option | Verdict |
|---|---|
| Accept only the reported defaults | Streams could not create its repartition topics, which have `cleanup.policy=delete` and a `segment.bytes`. |
| Store and report everything | `retention.ms` would look like a promise to erase. |
| Store the values whose promise holds, and refuse the rest | Chosen. They are in the topic's own entry, so a creation is atomic. |

The one exception is a finite `retention.ms` on a topic named `*-changelog`. Streams sets it for every windowed store, cannot omit it, and skips expired windows itself.
`LogAppendTime` could be honoured, but touches Fetch, the search by time and the Produce response, and no tested tool needs it.

## The other fields

| Field | Result |
|---|---|
| CreateTopics: replication factor, replica assignment | Refused above the number of voters, and always, as Kafka does for brokers that do not exist |
| CreatePartitions: topic, count | `INVALID_PARTITIONS` means "already done" to MirrorMaker, so it is sent only when that is true |
| Fetch: session ID and epoch | The epoch decides. Only an incremental fetch gets an error. |
| Fetch: `min_bytes`, `rack_id`, forgotten topics | Hints. An earlier answer is correct. |
| Isolation level | Both levels read the same without transactions |
| InitProducerId: current ID and epoch | Kafka also gives a producer without a transaction a new ID |
| Timeouts of Produce and CreateTopics | The member's own apply, and both errors are retriable |

## A forwarded request ID

Streams forwards headers, so a consumed `quorlog-request-id` came back as a conflict, or as a resend that was silently dropped.

| Option | Verdict |
|---|---|
| Scope the ID to its topic | A record that returns to its own topic is still dropped, and the IDs would differ from those of the other APIs. |
| Hide the header from consumers | They need the ID to derive their own. |
| Rename it for consumers | Chosen: `quorlog-origin-id`. Stored bytes and content hashes are unchanged. |

An application that reads through another API and produces through Kafka still sees the stored name, and must remove it.

## Names

`events` is marked as internal. That was not enough: the patterns of librdkafka and kafkajs match internal topics, and got 20 records for 10 (wrong-830).

| Option | Verdict |
|---|---|
| Omit it from every list of all topics | kafka-go takes a topic that the list omits for deleted, so its consumers would fail. |
| The coordinator removes it from subscriptions | It sees only names, so a consumer that has asked for `events` would silently get nothing. |
| List it on connections that have named it | A group's leader names the topics of all members, so the duplicates would outlast a rolling restart. |
| Omit it for kafkajs, and for librdkafka unless the request allows the creation of topics | Chosen. librdkafka's requests for patterns never allow that, and those of `kcat -L` and of admin clients do. |

The cost is that a consumer of `events` with librdkafka 2.0.2 gets `UNKNOWN_TOPIC_OR_PARTITION` and rebalances for 0.5 s when its application lists all topics through it. One with 2.14 is not affected.

Kafka's internal names are never registered. Events with such a topic are still stored, as beyond 1,000 topics, because an import or a retry of an old append must not fail.

## kafkajs

No broker can [tell its retry from a new record](../bugs/limit-6-kafkajs-repartitioned-retry.md). `token create --require-request-id` turns the advice into a rule.
Such a token has a new claims version, so a member that would not enforce it refuses it.

The checks for particular client libraries were spread over ten files. `client_quirks.go` now has one table, and the other files ask for a named behaviour.
