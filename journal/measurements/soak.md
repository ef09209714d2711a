# Soak

Memory, goroutines and descriptors must stay flat through an hour of random faults. `random` cannot run that long,
because it keeps its whole record and its disks in memory.

## Bounding the checker

A light recorded load beside `quorlog bench` processes still records 32 bytes for each foreign event, and replays the whole log at the end.
`soak` instead replaces its clients and its record every round. All rules then apply to all appends, and the new connections are the churn.
The cost is that a loss after a round's check is detected only through that round's last event.

## Measuring growth

Three guesses were wrong, each in ten-minute runs on 8 cores.

- **The heap metric after a forced collection is the live heap.** The request that forces the collection also encodes a profile,
  and that garbage grows with the number of distinct stacks. A follower seemed to gain 0.5 MB a minute, while its profiles showed no growth.
  `HeapAlloc` in the text profile is read before the encoding.
- **Faults only raise a sample, so minima suffice.** A voter that installs a checkpoint empties its 64 MiB tail, which read as 60 MB of growth.
  Medians alone fail too: a gateway has a 4 MB tail only while it has readers. Growth is therefore the lesser rise of the two.
- **A member with no clients has a fixed number of descriptors.** Members keep up to 32 idle history connections to each source for 10 s,
  so a voter's samples range from 65 to 318. A run needs enough rounds for each quarter to have an idle sample.

A build that leaked a goroutine, a descriptor and 256 KiB in each `GET /v1/replicas` missed 9 of the 12 targets in four minutes.
The figure misses a leak that starts in the last quarter, and up to 64 MiB on a voter whose tail is emptied in that quarter.

## Leaks

| Found by | Growth | Fix |
|---|---|---|
| Soak | Voters held up to 88 MiB of batches beside a 64 MiB tail limit. The replica's reused effect slices kept those of its largest step. | Clear the slices; 69 to 80 MiB afterwards |
| Reading | Idle history connections to a departed source stayed open while any history read continued | A timer for each connection |
| Reading | One backoff, certificate expiry and receipt key for every member name ever seen | Remove each after the member leaves |

These still grow, by design: the IDs of revoked tokens (8 bytes each), the archive's catalog (logarithmically), and the list of segments when there is no archive.

## Two missed runs

`quorlog-chaos run soak --secure --rate 9000 --enforce-targets` missed its targets twice on 8 cores, with no violated promise and no failed append. Their samples are lost.

| Run | Growth | Target |
|---|---|---|
| Seed 1, 45 minutes | Voter descriptors +37, from about 85 to about 135 | 8 |
| | Gateway heap +4.1 MB | 2 |
| Seed 2, 28 minutes | Gateway heap +7.8 MB | 2 |
| | Gateway resident +25.6 MB | 16 |
| | Voter heap +16.04 MB | 16 |

### Queues kept the capacity of their longest backlog

We had seen 25 MB of that on a voter, and had wrongly accepted it as bounded. The bound is the 128 MiB of pending appends, and a longer run meets a longer backlog, so the heap rose in steps.
Heap profiles named the forwarder's effects and attempt table, each connection's buffered replies, the leader's inbox and its table of request IDs.

Package `capacity` now shrinks a container of over 16 KiB that is at most a quarter full. It also covers the replica's effects and writes, the committed request IDs,
the send queues, the native API's connections and the client's calls. A connection buffers at most 512 replies.

| When to trim | Evidence | Kept |
|---|---|---|
| After each use | Not built for the hot path. Under saturation, large and empty steps alternate, so each large one would reallocate. | For send queues and connections |
| Once a second, from existing timers or the leader's announcements | Below | Yes |

| On 32 shared cores | Before | After |
|---|---|---|
| Gateway heap without readers in minute 11, MB, seeds 1 and 2 | 5.8, 8.1 | 2.7, 3.0 |
| `uplink`'s `BenchmarkAppend/burst=256`, µs, alternating | 7.8, 6.6, 6.7 | 6.8, 6.1, 6.7 |
| `intake`'s `BenchmarkAppend`, µs, in which no trim is due | 1.42, 1.32, 1.39 | 1.44, 1.37, 1.58 |

Both builds met every target in those runs of 14 and 15 minutes. The old one had most of its steps in the first half.

### A test that measured the runtime

`TestIdleMemberReleasesTheMemoryOfItsBacklog` limits the heap's growth to 512 KiB, and failed once in CI, which left no profile. In 400 runs on contended CPUs the growth reached 510 KiB.
The three worst had 240 to 400 KiB of the runtime's own objects, such as descriptors of threads and goroutines, which it never frees. They also had 256 KiB of reply buffers,
and up to 128 KiB in a pooled slice of results. That slice was a real fault: a pool keeps an element for as long as it is reused.

Both buffers are now released, and the test counts only this module's allocations, against the same limit. The worst of 192 such runs was 213 KiB.

### Each run of the index held two descriptors

The targets of `/proc/PID/fd` showed no leak in 14 minutes: sockets varied without a trend, and 6 to 14 descriptors were runs of the request ID index.
With the soak's 8 MiB of index memory, a merge of 11 million IDs or more is split into 16 runs. That is after minute 20, and adds 30 descriptors at once.
We derive that this was the miss of seed 1: in the hours below, a voter had 8 and 10 runs in minute 17, and 20 in minute 27.

| Option | Descriptors | `BenchmarkIndex/Lookup`, µs, with 0.6 reads from the page cache |
|---|---|---|
| Two for each run | Grow with the index | 1.7, 1.9, 1.9 |
| Open the file for each read (`5da2f0e`) | One for each read in progress | 5.9, 6.2, 6.0 |
| That, and keep up to 128 files for at most a second (kept) | Up to 128 more | 2.0, 2.6, alternating with 1.9, 2.5 for the first row |

One voter at 140,000 appends a second used 49 s of CPU with either of the first two. But 7 µs a read would be 0.4 cores at peak load with 10 billion IDs (derived).
A lookup whose run has been merged and removed starts again. `EMFILE` fails the lookup, and causes no rebuild.

## Two hours at `94c09f8`

The same command with `--duration 1h` met every target with both seeds, with no violated promise and no failed append. They ran together on 32 cores, beside other tests.
Each had about 3,250 faults and 290 elections, stored 13,400 events a second through the three protocols, and took 18 GB. The [longest gaps](#long-gaps) were 13.3 and 12.7 s.

| Growth, seeds 1 and 2 (target) | Heap MB | Resident MB | Goroutines | Descriptors |
|---|---|---|---|---|
| Voter | 3.6, 3.7 (16) | 24.9, 15.4 (128) | -2, -1 (8) | -4, 1 (8) |
| Follower | -12.4, -0.6 (4) | -8.3, -2.8 (32) | 0, -1 (4) | 0, 1 (4) |
| Gateway | 0.3, 0.2 (2) | 4.3, -6.7 (16) | 0, 0 (4) | -1, -2 (4) |

A voter's median heap still rose by 1 to 2 MB in each quarter. See [a voter's memory](#a-voters-memory).
One voter of each run ended with 269 and 220 threads, which no target covers.

## An hour on 18 machines

The [independent audit](../bugs/audit.md)'s clients sent about 71,600 appends a second to 635 members, with TLS and an S3 archive, and a random fault began about every 18 s.
The voters' disks of 8.4 GB allow little more: the request ID index reached 5 GB. That entry lists the builds and faults, and a stall of 220 s from minute 52.

The faults never killed one voter, nor one host with 4 followers and 75 gateways, but did pause and partition them. These ran `409fb69`. The load replaced two connections a second on each host.
We sampled every member each 15 s. Faults add peaks whereas a leak raises the minimum, so each figure is a member's lower quartile over ten minutes, and then the median of the role.

| Role | Resource | Minutes 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | Highest sample of any member |
|---|---|---|---|---|---|---|---|---|
| Voter | Resident MiB | 888 | 948 | 949 | 947 | 997 | 1,076 | 1,672 |
| | Heap goal, MiB | 1,033 | 1,036 | 1,038 | 1,050 | 1,080 | 1,041 | 1,554 |
| | Goroutines | 1,087 | 1,096 | 1,095 | 1,094 | 1,103 | 1,095 | 1,770 |
| | File descriptors | 727 | 740 | 735 | 740 | 739 | 735 | 1,282 |
| | Threads | 43 | 47 | 87 | 159 | 159 | 159 | 267 |
| Follower | Resident MiB | 617 | 649 | 653 | 650 | 650 | 569 | 871 |
| | Goroutines | 52 | 58 | 57 | 58 | 57 | 52 | 165 |
| | File descriptors | 42 | 47 | 48 | 48 | 46 | 42 | 242 |
| Gateway | Resident MiB | 28 | 31 | 32 | 32 | 32 | 33 | 78 |
| | Goroutines | 49 | 47 | 50 | 48 | 48 | 49 | 255 |
| | File descriptors | 42 | 40 | 42 | 41 | 41 | 40 | 234 |

Goroutines and descriptors stayed flat. After the load the median gateway had 35 and 23, against 36 and 28 before it. Resident memory was not flat:

- **The voter gained 13% after minute 40.** Its heap profile fell from 583 MB in minute 7 to 520 MB in minute 60, although its bounded cache of archive indexes added 11 MB.
  It spent the last 8 minutes copying checkpoints instead of replicating. The rise is not attributed. It is less than the variation of free heap pages that the runtime has yet to return:
  in local soaks, a voter with a steady heap had 239 to 935 MiB of anonymous memory. Failovers after minute 40 left longer backlogs, which may have kept more of those pages.
- **The voter's threads are a maximum,** because Go never ends one. We attribute them to the 256 lookup workers, each of which holds a thread while it waits for the disk.
  The highest sample was 267, and in local soaks a voter of each of two clusters on one disk went from 37 to 268 at the same time.
- **Gateways gained 2 MiB after minute 10,** mostly in steps at outages. Of their 33 MiB, 19 are shared pages of the executable. Two gateways that profiled every 4 KiB had heaps of
  2.8 and 2.5 MiB in minute 7, 3.5 and 3.1 in minute 33, and 3.2 and 3.3 in minute 60. The largest steady growth was 0.3 MiB in gossip's replay filter, which has a bounded number of entries, one for each process.

## Thirty minutes after the last fix

Seed 3 at `3817be9` met all 12 growth targets and violated no promise, but **3,208 appends reached their timeout of 30 s**. The native load's failures were all in one round, whose faults allowed almost no commits
for 15 of its 20 s. The backlog then drained at only 5,000 to 10,000 a second. The race tests and two other soaks shared the machine, and that round's check took 13 s instead of 3.
We therefore suspected a lack of CPU, but had no profile of it.

In the hour-long runs, only 30 to 170 MiB of a voter's 250 to 760 MiB stayed on huge pages. A killed leader may then take longer to exit than a newly started one; we did not measure that.

## A slow drain after an outage

We reproduced those timeouts with a temporary scenario: 9,000 appends a second with TLS, and three voters paused for 15 s.
We guessed that the [uplink's windows](../decisions/overload.md) stayed small after the outage. But on a loaded machine, no member had refused an append as overloaded, and new appends waited 9.7 s in the load generator.

At that rate the generator has one sending goroutine. Its steps of 512 attempts were spread over 1,157 connections, so each attempt cost a write and a read, about 27 µs.
A whole core thus gave 35,000 a second, and a third of a core barely the arrival rate. A sender with 8,192 overdue attempts now takes steps of that size.
Shorter backlogs keep the small steps, because a long step delays the reading of replies, which counts as latency.

Seeds 1 to 3, with both builds side by side on separate CPUs of an otherwise idle machine. The generator shares its CPUs with the cluster.

| CPUs | Step | Best second of the drain, thousands of appends | Send delay p99, s | Failed appends |
|---|---|---|---|---|
| 10 | 512 | 35, 34, 27 | 3.4, 3.3, 4.8 | 0, 0, 0 |
| | **8,192** | 80, 89, 71 | 0.4, 0.1, 0.7 | 0, 0, 0 |
| 2 | 512 | 12, 16, 13 | 12.0, 10.8, 12.8 | 0, 0, 61 |
| | **8,192** | 36, 40, 30 | 2.9, 2.8, 4.1 | 0, 0, 0 |
| 3, shared with six spinning processes | 512 | 10, 10, 8 | 12.9, 13.9, 15.0 | 0, 1, 565 |
| | **8,192** | 27, 22, 13 | 3.7, 3.2, 6.0 | 0, 0, 0 |

The cluster now refuses three to five times as many attempts, since the generator keeps its retry schedule. Without spare CPU, the gap is up to 0.7 s longer.

A 17-minute soak at 14,000 a second, whose steps could always be large, still failed 7 appends. The machine's load average was 300 to 600, and the only round with failed native appends committed about 10,000 a second for 16 s after healing.
It met all 12 growth targets. We infer a lack of CPU there.

## A voter's memory

That soak ran with `GODEBUG=memprofilerate=32768`, and kept the heap profile of every round. These are all the sites that gained over 0.3 MiB on both long-lived voters,
apart from the tail of the log. Each cell has the two voters' medians.

| Live KiB | First quarter | Second | Third | Last | Bound |
|---|---|---|---|---|---|
| The archive's cache of blocks | 0, 0 | 5,111, 5,465 | 5,562, 5,161 | 5,313, 5,311 | 64 blocks, 8 MiB |
| Its cache of indexes, with their catalogs | 35, 33 | 931, 853 | 1,268, 1,519 | 1,349, 1,628 | 128 objects, about 8 MiB, and as much for the scrubber |
| The results of state writes | 47, 94 | 127, 292 | 587, 720 | 829, 1,064 | 16,384 results. A model of that map held 1.6 MiB after both 100,000 and 100 million writes. |
| The Go runtime's own allocations | 1,334, 1,431 | 1,693, 1,464 | 2,018, 1,659 | 2,050, 1,659 | Presumably the peak numbers of goroutines and threads |

The run wrote about 65 objects, so the cache of indexes was not full. It and the results grew by 1 to 1.5 MiB from the second quarter to the last, which fits the rise in the hour-long runs.
The three caches total at most about 26 MiB at any size of the log (derived). We had suspected the catalog, but a million objects take 76 references.

Resident memory has two more parts, and neither is a leak:

- **Free pages.** From minute 9, one voter's samples ranged from 689 to 880 MB. The runtime's released pages were 497 and 298 MB in those two samples, which is the whole difference.
- **The index's filters,** which are outside the Go heap and so in no profile. They take 2.25 bytes an ID until `--index-memory` is full.
  At peak load and the default of 1 GiB, that is 90 MiB in each ten minutes, for the first 105 minutes (derived). The soak's 8 MiB fill in its first minutes.

Either could be the 129 MiB that the voter gained on 18 machines; its samples cannot separate them.

We left the threads alone. The pools of lookup workers bound them, and a test program that blocked 256 goroutines in system calls gained 249 threads and 4.5 MiB.

## Long gaps

Three 7-minute runs of the soak's faults, at 300 appends a second on a loaded machine, had 1,708 faults and 60 gaps of at least 1.5 s. The longest were 14.0, 13.7 and 13.0 s.
We classified each 100 ms of those gaps from the fault intervals and the phases in the voters' logs.

| State | Seconds |
|---|---|
| No majority was running and connected | 155.9 |
| A majority needed an unverified voter, which could not reach all the others | 63.6 |
| A majority needed an unverified voter, which could | 11.7 |
| A majority needed a voter with a capped or lossy link, or one that dropped its packets to clients | 4.7 |
| A majority was available | 27.7 |

The third and last rows are recovery. It lasted at most 1.5 s at a time, except twice, when a link was capped at half the load:
1.8 s with the leader's, and 2.9 s at a time, 5 s in all, with that of a voter whose answer three rebooted voters needed. We found no slow recovery.

A fault can outlast its drawn duration, because the schedule waits for each injection. A SIGTERM took up to 5 s, and saving a voter's image up to 4 s.
An image grows with the index, so outages lengthen with the rate and the duration of a soak.

## Disk and CPU

After 14.3 million events, the archive had 154 bytes an event, and each of the five indexes 17.4. Five images copy those, and the logs and caches with their images take 3.9 GB.
At `--rate 25000`, 100 s on 20 idle cores used 12 of them, stored 30,600 events a second and failed no append. An hour would take 40 GB and the space of merges (derived).
With one sample in each quarter, that run missed two growth targets: 11 descriptors on a follower, and 5 goroutines on a gateway.

## An hour at 25,000 appends a second

Seed 3 at `feab71f` ran on 20 cores, while tests used the other 12. It met all 12 growth targets, violated no promise and failed no append.
It had 3,032 faults and 237 elections, stored 27,700 events a second, and took 38 GB. The longest gap was 14.5 s. Only the Go client's limit on hedges changed afterwards.

| Growth (target) | Heap MB | Resident MB | Goroutines | Descriptors |
|---|---|---|---|---|
| Voter | 2.3 (16) | 16 (128) | -6 (8) | -3 (8) |
| Follower | -53 (4) | -31 (32) | -9 (4) | -17 (4) |
| Gateway | 0.2 (2) | 5.4 (16) | 0 (4) | -3 (4) |
