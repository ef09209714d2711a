# Blocks between members and the leader

## Problem

At 350,000 appends a second an 8-core leader spent 13.7 µs on each, and it has about 7 µs at 700,000 ([where the time goes](../measurements/where-the-time-goes.md)).
Compression was 30% of that, and handling one request and one reply for each append 25%. Members also had to guess which appends the leader held, which left hang-24 open.

## Design

- **A block is one frame,** and each transmission of an append has the next ID of its sender. A reply has runs of consecutive IDs with one outcome, so a stored block is answered in about 20 bytes.
  Replies name no block. A relay can therefore merge, split and resend appends freely, and a deferred append needs no second kind of reply.
- **A receiver does all work that depends on an append's bytes:** decoding, validation, the digest, the tag's fingerprint and the index's probe. It allocates one array for a block, and request IDs alias the frame.
  Whatever may outlast the block is copied out of it: a deferred append, a lookup, and the appends of a block that was mostly refused.
- **The sequencer keeps its rules for each append.** Chains, `after`, duplicates and `refused` are decided as before, so there is no second, faster path whose answers could differ.
- **A tag covers a run.** The leader computes a keyed fingerprint of each relayed append on arrival, so no payload waits for its reply.
- **A batch keeps a sender's zstd frame** if it has exactly that frame's appends. The encoder finds that out by comparing the payloads' addresses, so the sequencer knows nothing of frames,
  and no dropped or reordered append can leave a stale frame in the log.
- **The leader's own clients use the member's queue,** with a function call instead of a connection. That deleted their own resend loop, and [at first cost throughput](#the-leaders-own-clients).

The released decoder ignores up to three trailing bytes and any skippable frame. Alone, such a frame decodes, and before another one it breaks the batch.
So the leader walks the frame's block headers, and requires one frame that states its size and ends with its last byte.

## What each part gains

`BenchmarkBlocks` in `server/voter/sequencing` runs the leader from the frame to the reply, with the index and without sockets, Raft or the log's disk.
Events are JSON of 522 bytes, with 1% duplicates. Figures are CPU µs for an append, on six virtual CPUs of a busy host, so only neighbouring runs compare well.

    GOGC=400 go test ./internal/server/voter/sequencing -run NONE -bench Blocks -benchtime 2000000x

| Step | Before | After |
|---|---|---|
| Blocks of 8 instead of 1; the leader compresses | 10.0 | 8.0 |
| Relayed blocks of 128 in frames of 24 events, with tags, instead of direct blocks of 8 | 8.1, 7.8, 7.9 | 6.5, 6.1, 6.1 |
| The sender keeps repeated IDs out of its frames | 6.5, 6.1, 6.1 | 6.3, 5.5, 5.3 |
| One probe for a block, with overlapping cache misses, on the last workload | 6.6, 6.2, 6.1 | 6.3, 5.5, 5.3 |

In the last profile, of 6.0 µs: zstd decoding 1.0, the sequencing goroutine 1.0, the index's inserts and merges 0.75, the probe 0.7, the fingerprint 0.4, the digest 0.35,
compressing the rest 0.35, allocation 0.35, the directory 0.25 and validation 0.2.

## On 32 virtual CPUs

Builds ran alternately, three times, with TLS and tokens, and every run was verified. The generator and all members share the machine, so its cores are slower than those of a leader alone.
"Before" is main without blocks, and each list is in the order of the runs.

    scripts/profile-leader 4 16 300000 --keys 1000000 --topics parcel-scans,payments

| 300,000 a second through 16 gateways | Leader's cores | Gateways' cores | p99, ms | The CPUs' wait for the host, s |
|---|---|---|---|---|
| Before | 4.8, 5.0, 5.0 | 9.8, 9.7, 9.9 | 510, 175, 165 | 8, 4, 2 |
| Blocks, which the gateways compressed | 3.1, 3.1, 3.0 | 10.3, 10.3, 10.2 | 81, 130, 96 | 21, 5, 7, in runs three times as long |

At 700,000 offered, those gateways saturated their one thread each, while the leader used 3.2 to 3.4 cores. Goodput was 338,000 to 378,000, and 10 to 13% of the appends failed after 10 s.

A quiet cluster (`scripts/profile-leader 1 2 200`) had a p50 of 2.06, 1.90 and 2.16 ms before, and 2.12, 1.79 and 2.06 ms with blocks.

## The leader's own clients

Their appends now pass the member's mutex, and that made `scripts/profile-leader 0 0 150000 --producers 64` collapse on six CPUs: 88,000 to 123,000 a second and 2.5 to 4.6 million refusals, where the earlier build held the rate.
Goroutine dumps showed 43 of the 64 connections in `Mutex.Lock`, the convoy of [leader-throughput](leader-throughput.md).

- An inbox without a lock for the appends held 150,000. At 200,000 goodput still fell to 71,000 to 112,000, with 270,000 to 390,000 unknown outcomes: the deliveries of replies formed the same convoy, and so did callers at a full inbox.
- With the replies in the inbox too, and a sleep at a full one, 220,000 offered gave 145,000 a second against 113,000 before, in one run each on a busy host.
- On 32 CPUs, 700,000 offered gave 407,000, 467,000 and 401,000, against 637,000, 627,000 and 649,000 before. The mutex was held for 92% of the time, about 2 µs for each append, mostly in cache misses.
- Four forwarders on a voter with 16 threads, each for a quarter of the connections, gave 347,000, 72,000 and 97,000 against 286,000, 177,000 and 318,000 for one.
  The CPUs waited 112 to 301 s for the host in each run of 25 s, so that decides nothing, and the change is not kept. [leader-clients](leader-clients.md) measures it again, and removes the limit.

## What failed, and wrong guesses

- **Keeping frames gains less than the prototype's 3.6 to 0.9 µs.** That omitted decoding, which costs a third of compressing. It also had no duplicates in its frames:
  at 1%, four of five blocks of 150 appends lose one. Frames of 24 events still lost 21%, which cost 1.1 µs. A sender now remembers 131,072 hashes of recent IDs, and sends a repeat beside the frame.
  That helps only if a retry takes the same relay. We believed that the generator's do, and they do not: [padding](padding.md) has replaced this table.
- **Storing a dropped append's bytes with a skip list** was not built. Released clients would return them, and a refused append must reach no reader. [Padding](padding.md) avoids both.
- **Writing replies on the delivery's goroutine,** instead of one goroutine for each connection, changed nothing with 600 gateways. The leader used 4.1, 4.5, 4.6 against 4.4, 4.5, 4.5 cores
  at 70,000 a second, and 3.6, 3.8, 3.9 against 3.6, 3.9, 4.0 at 250,000. Gateways on the leader's host send blocks of a few appends, so it still compresses most of them, which was a quarter of its profile.
- **GMAC instead of SipHash** for the digest and the fingerprint was expected to save 0.45 µs. Go's GCM hashes additional data one block at a time, and took 0.24 instead of 0.35 µs for each:
  6.37, 6.44, 6.59 became 6.22, 6.20, 6.44. That is not worth a hash whose output must stay secret.

## What remains

[leader-cpu](leader-cpu.md) takes up the first two points.

- The sequencing goroutine takes 0.9 to 1.0 µs for an append on a busy machine, mostly in cache misses, and the index's inserts take 0.5 µs on another. They cap a leader near 1,000,000 appends a second.
  One table for ordered and committed IDs would halve the sequencer's misses.
- An ID that the filters cannot exclude leaves its frame for a lookup. Frames are small for that reason. With an exact probe, one frame for a block would decode faster and be smaller.
- A member of wire version 3 costs the leader a block for each append, and has no relay beside a new one.
