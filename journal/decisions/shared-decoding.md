# Many filtered readers on one member

## Problem

Each filtered reader decompressed and parsed every batch. Readers shared a copy only of a batch of 32 KiB or more, and only while two held it at once.
By the profiles, decompressing and parsing an event takes about 1.5 µs, so 200 tails at 70,000 events a second would need about 20 cores.

## Design

| Where decoded batches live (reasoned; only the last was built) | Verdict |
|---|---|
| One goroutine decodes the live log, and routes events to the tails | It needs a queue for each tail, and a second path for replays, pages and Kafka fetches. |
| A cache with its own memory limit | A stalled reader keeps an evicted entry alive, so readers must be charged for it anyway. |
| The client budget's shared blocks, retained after their last holder | Chosen. One account covers both uses, and a request takes the memory back. |

Live and replayed batches are retained apart, because a replay passes through the whole share in about 100 ms.

The first filter also builds 72 bytes of summary for each event: a Bloom filter of its key, topic and headers, the key's first 16 bytes, the partition hash and
the positions of its parts. A summary only rules an event out. The ordinary comparison decides about the rest, so a hash collision costs time and nothing else.

The remaining cost is for each page, not for each event. A live filtered tail therefore scans at most once in 50 µs times the number of such tails.
That adds 5 ms on average with 200 tails, and nothing below 20. We did not measure the summaries or this interval by themselves.

## Tails

`BenchmarkFilteredTails` has a follower on four CPUs serve 200 tails at 70,000 appends a second. Filters by key and by key prefix met the target of 50 ms
in the first version, with a p99 of 24 to 34 ms. Tails that each take a twelfth of the main topic did not: together they need 1,050,000 events a second.
Each row adds to the one above, and is a single run unless it has two figures.

| Change | Events delivered a second | Lag p99, ms |
|---|---|---|
| First version | 683,000; 663,000 | 2,935; 3,192 |
| A selection's buffer is sized from its first events, its unused charge is refunded, and the other processes leave the follower's CPUs | 807,000 | 1,786 |
| Those buffers are pooled by size | 1,047,000 | 63 |
| Finding a shared batch allocates nothing | 1,047,000 | 28; 22 |

The first version used only 2.85 of the 4 CPUs while it fell behind. Each tail was charged for the largest selection that its page could give, which
for 200 tails exceeds the share of reads. [read-filters](read-filters.md) had found that regrowing the selection did not matter. With the decoding shared, it took a fifth of the time.

## Replays by several workers

`BenchmarkTopicReplay`, in thousands of events a second, from one follower on four CPUs:

| Worker | Version | 1 worker | 4 workers | Ratio of the medians |
|---|---|---|---|---|
| Parses each event's JSON | First | 202 | 616 | 3.1 |
| | Final, three runs | 187 to 212 | 661 to 725 | 3.4 |
| Only receives | First, two runs | 583 to 602 | 770 to 889 | 1.4 |
| | Final, three runs | 902 to 1,038 | 1,079 to 1,163 | 1.3 |

Workers that do nothing miss the target ratio of 3. One of them already uses 2.2 of the follower's CPUs, because its batches are decompressed in parallel, and four use 3.7.
In the first version's profile of four, the shared decoding took 36% of that, copying the matches 30%, and the four separate reads of the disk 11%.
Sharing those reads could not close the gap. Decompressing on one goroutine for each reader would raise the ratio, but only by slowing the single worker.

A prototype in the benchmark had each worker take whole batches and filter them itself. In three alternating runs on a busy machine, one worker received 3,612 to 3,829 thousand
events a second instead of 862 to 1,109, and four 1,835 to 1,852 instead of 1,316 to 1,411. Both are faster, but the ratio falls to 0.5. It is not in the product: every worker would
download the whole log, which wastes bandwidth for a small topic, and which a token that is limited to topics may not do.

## A regression in the client

A load test whose producer, gateway and 200 readers share one CPU had seconds of lag even without a filtered tail, while the follower was nearly idle.
`ReadRequest` had grown, and two frames below `Client.Append` held spare copies of it. A goroutine that makes one append then needed 8 KiB of stack
instead of 4, and copying those stacks saturated the CPU. Without the copies, that test's lag p99 with no tail fell from 546 ms or more to 40 ms.
