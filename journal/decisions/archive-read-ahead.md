# Reading the archive ahead of a replay

**Problem.** A replay waited for the store once for every read of 384 KiB. With 50 ms of latency, Kafka consumers read 7,000 events a second and the CLI 31,000.
The case `kafka_replay_from_s3_is_serial` showed that the bucket never had two requests at once.

**Options.**

- Read ahead in each reader's feed. It was not built: a gateway has 2 MiB for such reads, its pacer would count bytes that nobody has asked for, and the bucket would get many small requests.
- Read ahead on the voter, which every interface of every member already asks for archived events. Members spread their reads over the voters, so each of four voters would read every byte.
- The same, with a member that sends the reads of one replay to one voter. This was chosen.

**Mechanism.** The voter detects a replay from the byte addresses of its reads alone, so no request names a reader and no interface has code for it.
It reads chunks of 1 MiB, up to four times as far ahead as the replay has come and at most 16 MiB, within 32 MiB for all replays. A single read, or a few scattered ones, starts nothing.
It also loads the indexes of the next objects, which otherwise cost a round trip at each object's boundary.
These reads have their own slots and timeout, so a replay makes no other read fail, and a chunk that fails is read again directly.

**Result.** `BenchmarkArchiveReplay` in `internal/testing/e2e` replays 400,000 events through each interface from a bucket in memory whose reads take 50 ms.
These are thousands of events a second, in three runs that alternated with v0.3.0 on a quiet 32-core machine. `-replay-executable` selects its members and CLI, and it replayed 100,000 events.

| Interface | v0.3.0 | With the read-ahead |
|---|---|---|
| Go pages | 43, 38, 43 | 716, 625, 636 |
| Go tail | 106, 105, 95 | 467, 484, 541 |
| CLI | 128, 130, 138 | 753, 469, 458 |
| HTTP pages | 40, 40, 40 | 575, 221, 519 |
| HTTP tail | 191, 205, 206 | 655, 588, 614 |
| Kafka | 40, 38, 38 | **145**, 723, **145** |

**Ended replays kept their windows.** The two slow Kafka runs took the same 55 round trips. The benchmark's earlier replays had ended, but each kept up to 16 MiB for 3 s, and two on one voter left a single chunk.
A replay below its share now takes the last chunks of the largest one. In `TestAbandonedReplaysDoNotDelayTheNextOne` the third replay waits for 5 reads instead of 35.
With that change, three more runs on a quiet machine had these rates, so every interface exceeds the target of 200,000:

| Go pages | Go tail | CLI | HTTP pages | HTTP tail | Kafka |
|---|---|---|---|---|---|
| 677, 620, 689 | 601, 435, 591 | 557, 711, 481 | 512, 544, 526 | 630, 635, 669 | 744, 726, 747 |
