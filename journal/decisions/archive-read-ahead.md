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
