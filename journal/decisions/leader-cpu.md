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

## Batching clients on the leader

The target of 2,000,000 a second is **missed**, and these changes show no gain there. Runs alternated on 32 virtual CPUs with one generator, and each was verified.

    scripts/profile-leader 0 0 1000000,1400000 --producers 64 --duration 5s

| Build | Thousands a second of 1,000,000 | Of 1,400,000 | The CPUs' wait for the host, s |
|---|---|---|---|
| `006b3ad1` | 722, 997, 873 | 319, 859, 794 | 274, 78, 23 |
| With the changes above | 754, 580, 472 | 1,000, 498, 426 | 53, 218, 319 |

The host's noise exceeds any difference. In the best run the member's queue used 0.96 cores and the sequencer 0.68, so the queue is now the first serial limit.
Behind it is the sum: a client's appends arrive as single frames, and the leader spends about 10 µs on each, 3 of them compressing. With the generator and the other voters, 2,000,000 a second need all 32 cores.
The target therefore needs clients that send compressed blocks, as relays do, and a queue that handles a block as one entry. That is not built.
