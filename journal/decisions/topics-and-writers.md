# Topics and writers in the stored format

## Problem

Events needed a topic, the partition that a Kafka producer chose, and the name of the token that wrote them. Go clients of v0.1.0 get batches as they are
stored. They reject an unknown batch version, batch flag or event flag, verify both checksums, and compare a batch's chained checksum on each new connection.

## Where the fields go

| Option | Result |
|---|---|
| New event flags, and members rewrite batches for old clients | Not built. Rewritten batches have other checksums, so the chain breaks unless every member computes a second chain from offset 0. |
| New event flags, and old clients get selections instead of batches | Not built. Their history check accepts only a batch, so it would fail or have to be disabled. |
| Bytes that the old decoder never reaches | Chosen |

The old decoder stops after the last event of a payload, and skips a directory entry without events. Topics therefore follow an append's events, where the
content hash covers them. Writers are the payload of such an entry, outside every content hash, so a resend under another token is a duplicate.
Only filtered pages are converted for old clients. The price is that a reader parses an append of several events twice, first to find its topics.

The encoding of an append has no writer, and the uplink's frame adds one. A client therefore cannot state a writer, and no check can be forgotten.
The leader's copy aliases the frame, so it costs no allocation. A gateway is trusted for the writers that it sends or relays.

`BenchmarkTopicsAndWriters`, with 64 appends of the standard workload in each batch, on one core. Times are the range of five runs.

| For each append | JSON, bytes | JSON, ns to encode | Random, bytes | Random, ns to encode |
|---|---|---|---|---|
| Neither | 181.7 | 2,243 to 2,718 | 569.9 | 329 to 424 |
| One writer | 182.0 | 2,209 to 2,480 | 570.2 | 329 to 575 |
| 9,000 writers such as `depot-4711` | 185.4 | 2,068 to 2,562 | 582.0 | 349 to 586 |
| Three topics | 182.4 | 2,138 to 2,567 | 583.3 | 408 to 709 |

Numbers instead of names would save up to 10 bytes of an incompressible append. They were not built, because an archive could then not be read without a table of tokens.

## Who creates a topic

The first version registered a topic only when somebody asked for its partition count, which kept the registry off the append path. That was safe, but Kafka
consumers could not find a topic that was written only over HTTP, and a replay of a new topic had to scan the log from offset 0.

Letting a gateway register the topic before it forwards the first append would have needed a second queue that keeps order. Instead, each batch lists its
topics, and every voter's state machine registers them when it applies the batch. A creation is a conditional write in the same log, so the earlier of the
two fixes the count, and nobody sees another. That also lets members cache topics for ever.

Listing the topics makes the leader parse each payload once more. As a separate pass, that took 40% of the encoding of incompressible batches with topics, mostly in
cache misses. Directly after the payload's hash, it takes 10% of such a batch without topics, or about 35 ns for each append. The timings of the two variants without topics
overlapped, at 364 to 441 ns against 222 to 466 ns before topics existed.

Automatic creation stops at 1,000 topics, so that a faulty producer cannot fill the registry. A batch lists no more than that, which also keeps the largest append within one batch.

## What the upgrade test found

A gateway's creation of a topic behind a v0.1.0 leader was expected to fail with "unknown prefix". In a secure cluster that leader answers `forbidden`, which became
`outcome_unknown` and 30 s of retries. The registry now checks the feature level itself.
