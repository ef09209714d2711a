# The leader's highest rate, and the backlog of a pause

## Problem

On 64 connections the leader held 800,000 JSON appends a second with a p99 under 50 ms. The target of 1,600,000 is **missed**: it now saturates near 1,150,000.

Runs are `scripts/bench-cluster 0 0 --producers 64 --duration 4s --rate RATE` on 32 cores, and all were verified. The steps below are single runs on a shared
machine whose host often withheld several cores. That noise hid any difference between v0.1.0 and the code before these changes: offered 1,100,000/s, they answered 993,000 and 937,000.

## Three limits

1. **A convoy on the inbox's mutex.** In a trace of 0.5 s, connection goroutines waited 4.4 s for it, and 22 s to run after being woken. The sequencing goroutine used only 0.56 cores.
2. **Unbounded steps.** That goroutine submitted a whole backlog at once. Samples showed 139,000 appends ready and no batch in flight, although a commit took 3 ms.
3. **Expired probes.** A probe proves nothing once later IDs leave the sequencer's cache of 32,768. In a backlog, up to 98,000 new IDs therefore waited for a lookup.

| Step, each on top of the kept ones | Result | Kept |
|---|---|---|
| A lock-free stack as the inbox (`20e295e`) | Worse: goodput of 230,000 to 420,000/s. The convoy had hidden limits 2 and 3. | No |
| A linked queue, steps of 1,024 appends, and IDs retained while older probes wait (`f31f273`; not timed separately) | p99 of 20 ms at 1,000,000/s, with a prefaulted heap | Yes |
| Producers yield while the inbox is long (`XY=1` in that commit) | 34 ms there, and no gain after a pause | No |
| Free lists for attempts and ID states | `BenchmarkAppend` on 4 cores: 853-972 to 746-825 ns, and 4 allocations to 2 | Yes |
| An ASCII check of request IDs; 24 threads instead of 16 in a `dev` cluster without gateways | Not timed separately. The leader uses 18 cores at 1,250,000/s. | Yes |
| All of the above, on an idle machine | Offered 1,600,000/s, goodput was 509,000 to 561,000/s, half of v0.1.0's capacity | |
| A caller sleeps 1 ms while the inbox holds 8 MiB (`c03c929`) | 1,058,000 to 1,165,000/s | Yes |

Wrong guess: that the mutex was only a cost. It was also the only backpressure. Without it, connections moved the backlog into the heap, which grew to 2.5 GB, and took the CPUs from the sequencer.

## Result

Three alternating runs on a machine that ran nothing else, after 36 GiB of its memory had been touched:

| Offered | Version | p99, ms | Thousands answered a second |
|---|---|---|---|
| 1,100,000/s | v0.1.0 | 1,491, 101, 604 | 936, 1,089, 1,041 |
| 1,100,000/s | `c03c929` | 51, 62, 170 | 1,095, 1,096, 1,080 |
| 1,200,000/s | `c03c929` | 589, 66, 311 | 1,143, 1,192, 1,148 |
| 1,600,000/s | `c03c929` | 2,676, 2,216, 2,295 | 1,058, 1,165, 1,144 |

No rate of that series met 50 ms, and lower ones were not run. On the shared machine, single runs had 29 ms at 1,100,000/s and 63 ms at 1,200,000/s.

## What remains

At 1,250,000/s the sequencing goroutine uses 0.94 cores, or 0.75 µs an append. Half of that is `Commit`, which visits each append's state and attempt again milliseconds later.
The target needs about 0.5 µs, so acknowledgements would have to be built for whole batches on other goroutines, or the ID table be sharded. Neither was built.
The parallel costs are 3.6 µs for compression, 3.4 for receiving and probing, 2.4 for writing replies and 1.5 for callbacks.

## The backlog of a pause

[slow-relays.md](slow-relays.md) derived a drain rate of 140,000/s. On one machine, with native connections, we paused the leader for 900 ms at peak load, once for each row:

| Leader | Appends over 100 ms | Worst wait, ms |
|---|---|---|
| Before these changes | 66,521 | 1,012 |
| With `f31f273` | 65,772 | 1,031 |
| With all of them, on two CPUs and 1 GiB | 92,037 | 1,558 |

In the second row the leader ordered 635,000/s in the first 100 ms. The first row implies about the same, so sequencing did not set the derived rate, and the changes gain nothing here.
The last row shows that spare CPU does matter. That probably also explains the slower drain with TLS on 8-core machines, which we did not profile.
The worst wait exceeds the pause by about the drain time, because connections are not read in order of age.
