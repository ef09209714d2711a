# The leader's time for an append

## Problem

At the tenfold load an 8-core leader spent 10.7 µs on an append, with its kernel, and had no headroom: each core that the hypervisor withheld cost 73,000 appends a second.
The aim was 5 µs, and no serial stage above half a core.

## The roofline

The leader must decode and validate every byte, hash it for the digest and the tag, and send it twice. Figures are µs for an append of 560 bytes, 180 of them compressed.
The virtual machines of the trials are about 1.7 times slower than the benchmark's.

| Work | Floor on the benchmark's machine | From |
|---|---|---|
| Decode zstd | 0.6 | The library's 900 MB/s on these events |
| Two keyed hashes, and the directory's | 0.25 | HighwayHash at 5 GB/s with its finalization, and XXH3 |
| Parse and validate | 0.1 | |
| Probe, insert, flush and merge | 0.4 | About ten overlapped cache misses, and four passes over 16 bytes |
| Order and reply | 0.15 | The earlier prototype |
| TLS and system calls for 540 bytes | 0.6 | The trials' profiles |
| **The process** | **2.1, or 3.6 on the trials' machines** | |
| The tunnel, on those machines | 2 | 1.2 cores for 310 MB/s |

So 5 µs in all is below the floor of about 5.6 µs on these machines, unless the leader sends fewer copies.

## What each change gains

`BenchmarkBlocks` has no sockets, Raft or log. It ran on six reserved CPUs of a busy host, alternately, so only figures of one row compare well. Figures are CPU µs for an append.

    GOGC=400 go test ./internal/server/voter/sequencing -run NONE -bench Blocks/relayed -benchtime 3000000x

| Change | Before | After |
|---|---|---|
| An attempt ends when it is ordered, and its batch keeps the receipt. One table has ordered and committed IDs. The digests are recorded on another goroutine. | 4.4, 3.9 | 3.8, 3.6 |
| HighwayHash instead of SipHash for the two hashes of a payload | 3.8, 3.6 | 3.6, 3.0 |
| Frames of 128 that span no two batches, and wait for their lookups; the sender knows the duplicates | 3.6, 3.0 | 3.1, 2.8 |
| All of that and [padding](padding.md), with duplicates that the sender does not know | 5.4, 4.9, 4.7 | 3.4, 3.5, 3.3 |
| Filters are probed one layer at a time, without branches. The probe's own time, up to 12 million IDs: | 0.69, 0.63 | 0.40, 0.49 |
| The ready attempts are prefetched, and short lengths decode inline. The sequencing goroutine's time: | 0.51, 0.52, 0.56 | 0.39, 0.48, 0.52 |

The sequencing goroutine took 0.72 µs at the start.

### The commit

A commit visited each append's attempt, state and two hash buckets, tens of milliseconds after they were last used. All of them now end while the batch is built.
An ordered ID gets a state again only if another attempt names it, and only those states are visited at the commit. There is still one path, with the same rules for each append.

### Lookups for frames

About one new ID in 400 passes a filter by chance, and left its frame for a lookup. The receiver now does that lookup before it submits the block, and waits for at most 1 ms.
We chose that over a read that fails unless the page is cached, which needs a new method in every file system, and helps no index that exceeds the cache. With a busy leader, 1 to 10% of the waits time out.

## Not built

- **One filter for the last 32 million IDs** would replace about ten cache misses by one. It takes 128 MiB from the filters of a large index, and adds a miss to every voter's insert.
- **Decoding into a reused buffer** would save about 0.4 µs of allocation and cache misses on the trials' machines. Everything that needs a payload later would have to decode it again.
- **UUIDs in 16 bytes between voters** would save a tenth of the bytes, about 0.3 µs, and cost about 0.1. The stored directory must keep its form for released clients.
- **One copy, and a chain,** would save about 1 µs. Every commit would then wait for one voter.

## A larger window and queue did not pay

At 700,000 a second the window of 16 MiB holds 39 ms of appends, and the credit 55 ms. Busy hypervisors delay commits by about as much, so we expected both to cap the rate.
A window of at least 75 ms of commits failed `TestGoodputIsFlatUnderOverload`, whose appends have a timeout of 100 ms. `4781a4dc` instead counts frames at their compressed size, and doubles the queue.

Five voters and nine hosts with 27 gateways ran both builds alternately, at 780,000 offered for 10 s. The runs ended with the load, and were not verified.

| | Thousands a second, from the third second | Mean commit in each second, ms | Cores withheld from the leader |
|---|---|---|---|
| Before | 536, 561, 633 | 20 to 36 | 1.9, 1.5, 1.0 |
| `4781a4dc` | 521, 498, 654 | 45 to 204 | 1.5, 2.0, 1.0 |

The leader's CPU time was the limit in both, and the queue only moved behind the proposal. The change is removed.

## With a backlog

A leader with a backlog stored 630,000 a second beside 1.7 idle cores. Counters in a trial build showed four causes. Five voters and 15 hosts with 40 gateways each ran each variant once, for 12 to 20 s and without verification.
Hypervisors took up to five cores of single machines, so the counters say more than the rates do.

| Cause | Change | By itself |
|---|---|---|
| A relay's step had 64 appends, and 3.5% of all appends came in steps too small to compress. | A busy relay waits up to 4 ms for 128. | 5,700 frames a second instead of 10,300, and 0.2% in such steps. With the next row and a plain map for the receipt keys, 7.5 and 8.0 µs for an append instead of 8.7, but 9.4 in a run that fell into a backlog. |
| Each few uncompressed appends between two frames got a frame of their own. | They move to the front of their batch. | Not separated. Compression fell from 11% of the process, in an earlier run at 550,000, to 7%. |
| A gateway counted a client's backlog toward a full step, although the client had no credit. It then sent a block for each arrival. | Only appends within the credit count. | In the worst second, 43,700 uncompressed blocks before and 17,300 after. |
| The credit held the backlog at 32 MiB, which is 56 ms, and bursts reach that. | 56 MiB, which [the read gate](read-gate.md) makes safe | Of 950,000 offered, 724,000 with 32 MiB, 783,000 with 64 MiB, and 854,000 with 128 MiB and twice the window |
| Half of all frames need a lookup, and on a busy leader a quarter of those got no slot or took over 1 ms. | 24 slots and 5 ms | After a pause, 12,000 to 53,000 appends a second were compressed again, against 90,000 to 168,000. |

**What did not pay.** A window of 32 MiB stored 747,000 against 724,000, and doubled the commit time. A window of at least 50 ms of commits fails `TestGoodputIsFlatUnderOverload`.
A credit at half of the queue overshoots the limit of `TestCreditKeepsTheQueueOfAFastLeaderFromFilling`. We kept both tests, and neither change.

**What remains** at 700,000 a second, of 8.0 µs: the tunnel and the kernel outside the process 2.9, decoding and validation 0.8, TLS and system calls 0.8, the index 0.8, the sequencer 0.55, the hashes and tags 0.5, compression 0.35, and all else 1.3.
The tunnel has one thread, which was three quarters busy. It carried at most 640 MB/s in and out, so 600 bytes for each append allow about 1,000,000 a second. No part of the process is more than a tenth of the whole.

## Batching clients on the leader

The target of 2,000,000 a second is **missed**, and these changes show no gain there. Runs alternated on 32 virtual CPUs with one generator, and each was verified.

    scripts/profile-leader 0 0 1000000,1400000 --producers 64 --duration 5s

| Build | Thousands a second of 1,000,000 | Of 1,400,000 | The CPUs' wait for the host, s |
|---|---|---|---|
| `006b3ad1` | 722, 997, 873 | 319, 859, 794 | 274, 78, 23 |
| With the changes above | 754, 580, 472 | 1,000, 498, 426 | 53, 218, 319 |

The host's noise exceeds any difference. In the best run the member's queue used 0.96 cores and the sequencer 0.68, so the queue is now the first serial limit.
Behind it is the sum: a client's appends arrive as single frames, and the leader spends about 10 µs on each, 3 of them compressing. With the generator and the other voters, 2,000,000 a second need all 32 cores.
The target therefore needs clients that send compressed blocks, as relays do, and a queue that handles a block as one entry.

### Compressed blocks from clients

`5ef21ded` measures the most that this design could give. Its 64 connections send prepared blocks of 128 with a gateway's credentials and a window of 2 MiB. The leader decodes and validates them, but has no queue before its sequencer, and checks no token or quota.
It counts the replies, and does not read the log back. It alternated with today's clients on 32 virtual CPUs, which waited 1 to 2 s for the host in each round.

    scripts/bench-blocks 1200000 1600000 2000000

| Sender; offered | Thousands a second | p99, ms | Leader's cores | Its sequencing goroutine's |
|---|---|---|---|---|
| Today's clients; 1,200,000 | 864, 1,040, 1,082 | 3,673, 1,752, 1,491 | 12 to 14 | 0.6 to 0.7; the queue's 0.8 to 1.0 |
| Blocks; 1,200,000 | 1,198, 1,199, 1,199 | 27, 18, 16 | 7 to 8 | 0.8 to 1.0 |
| Blocks; 1,600,000 | 1,412, 1,544, 1,530 | 614, 214, 242 | 9 | 1.0 |
| Blocks; 2,000,000 | 1,459, 1,563, 1,477 | 1,499, 1,149, 1,466 | 9 | 1.0 |

Even this bound **misses** the target, because the sequencer takes 0.65 µs for each append. The target allows about 0.4, so the sequencer would have to decide whole blocks, beside its rules for single appends.
Moving only the compression to the client frees 3.4 cores, and leaves the queue's limit. Tokens, topics, quotas and fair turns are all enforced in or before that queue, so blocks would need a second version of each.
We did not build that for a fifth more at the target's latency, and `cb152cf7` removes the prototype. Gateways already move the compression off the leader.
