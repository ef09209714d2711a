# The wake-ups of 600 gateways on one machine

## Problem

At peak load the leader uses 4.3 cores and the gateways 9.1. The goals were half and 70% of that, and a p99 of 50 ms at 400,000 appends a second.
No design below met one of them without a worse p99, so none is in the product.

## Profile

One `perf` profile of 2 s at each rate, on a 32-core virtual machine whose host withheld 3 cores. Cells are shares of the role's CPU time.

| Part | Leader, 70,000/s | Gateways, 70,000/s | Gateways, 280,000/s (overloaded) |
|---|---|---|---|
| Socket writes; of that, waking the receiver | 30%; 17% | 23%; 3% | 13%; 2% |
| Socket reads | 9% | 8% | 7% |
| Go's scheduler, with `epoll_pwait` | 11% | 31% | 10% |
| Encoding, compressing and proposing batches | 19% | | |
| Allocation; garbage collection | 4%; under 1% | 6%; under 1% | 16%; 9% |

A gateway wakes twice for each append, and spends about 125 µs on it. No Go function takes over 2% by itself, which suggests cold caches: 46 gateways share each CPU.
From 250,000/s the gateways saturate their 13 CPUs. At 400,000/s those leave 32 µs for an append.

## Method

Unless stated, a figure is from one of three clusters on a dedicated 32-core machine, whose host withheld up to 1.8 cores. Each cluster ran the variants in a fixed order,
for 3 s each, without TLS. Only CPU time and latency were recorded, and not the count of failed appends or the result of the read-back.
The commit "Try ways to cut the wake-ups of gateways and the leader" has the variants. All of them group the replies to local connections, as the product does for remote ones.

## The leader at peak load

| Variant | Leader's cores | Gateways' cores | p99, ms |
|---|---|---|---|
| 8 threads | 4.0, 4.4, 4.3 | 9.9, 9.5, 9.6 | 18.5, 8.6, 11.9 |
| One goroutine writes to 16 connections | 4.1, 4.3, 4.3 | 9.8, 9.9, 9.8 | 19.0, 7.6, 10.4 |
| That with 4 threads | 3.6, 3.6, 3.5 | 10.0, 9.8, 9.9 | 14.6, 13.7, 13.5 |
| With 3 threads | 2.6, 2.6, 2.6 | 9.5, 9.5, 9.5 | 24, 23, 27 |
| With 2 threads | 1.8, 1.8, 1.8 | 9.0, 8.8, 8.9 | 67, 43, 49 |
| Relays within the machine; one run on another machine, beside 4.0, 8.3 and 9.4 | 3.0 | 11.5 | 10.1 |

Two threads halve the leader's time, but they are saturated, and p99 is four times as high. Relays cost the gateways three times what they save the leader.

## Coalescing a gateway's wake-ups

The load is uneven, and the kernel gives each process on a saturated CPU an equal share. Our hypothesis was that lightly loaded gateways spend theirs on wake-ups, while the others starve.
So a gateway measured how late its sleeps ended, and slept between two polls of the network in proportion to that delay. The sleep is a raw system call, during which Go's runtime does not poll.

| 250,000/s | p50, ms | p99, ms | Leader's cores |
|---|---|---|---|
| No coalescing | 34, 27, 38 | 415, 438, 705 | 5.0, 4.9, 4.8 |
| Up to 8 ms, from a delay of 1 ms | 38, 34, 37 | 450, 403, 335 | 4.2, 4.3, 4.2 |
| Up to 8 ms, from a delay of 0.5 ms | 32, 36, 36 | 321, 375, 271 | 4.2, 4.3, 4.2 |
| Up to 16 ms, from a delay of 0.5 ms | 32, 41, 34 | **69, 101, 68** | 4.2, 4.2, 4.2 |

In single runs on the other machine, a first version, with up to 8 ms from a delay of 0.25 ms, gave 66 and 86 ms at that rate, and 306 ms at 400,000/s.

The commit "Add --coalesce-wakeups and remove the other variants" has it as a switch, with 16 ms from 0.25 ms, a combination that was not measured. The next commit removes it:
it misses 50 ms, adds up to 32 ms to an append whenever anything competes for the CPUs, and has not run under faults.

## Wrong guesses

- A fixed interval of 6 ms was expected to save wake-ups at peak load. The gateways went from 8.3 to 9.6 cores, and p99 from 9 to 18 ms (one run).
  The runtime's monitor thread keeps running during a raw sleep, and took 11% of their time at 400,000/s.
- Pinning each gateway to one CPU gave 9.3 cores beside 9.9, and `SCHED_BATCH` 9.8. Neither improved p99 at 250,000/s (single runs, with 3 to 8 cores withheld).

## What remains

- A poller outside the runtime would coalesce without the monitor thread, and without the empty reads. It was not built.
- With the executable on huge pages, the gateways used 7.5 and 6.6 cores, and without, 7.7 and 7.7 (alternating runs on the other machine). A copy made with
  `dd bs=8M` gets them on that kernel. Two runs do not establish the gain, and `MADV_COLLAPSE` on a running gateway failed with `EAGAIN`.

## Later attempts

**Timers outside the runtime** ([gossip-cost](gossip-cost.md#timers-that-never-fire)) are kept. In alternating runs of 3 s on a dedicated machine, the gateways used 9.1, 9.1 and 9.3 cores,
and those of v0.1.0 9.5, 9.4 and 9.5. p99 was 8, 11 and 20 ms against 15, 12 and 19. The host withheld 1 to 22 CPU-seconds in a run, and every run was verified. The builds also differ in all else since v0.1.0.

**Code on huge pages** is not. With "Map a gateway's code on huge pages", each gateway calls `MADV_COLLAPSE` on its code and constants at start-up; "Remove the huge pages of a gateway's code" reverts it.

| Alternating runs of 3 s | Gateways' cores without | With | Mapped on huge pages |
|---|---|---|---|
| The shared machine; its host withheld up to 1 core, and mostly more in the runs without | 7.63, 9.55, 9.78 | 7.43, 9.15, 9.39 | 20 MiB in every gateway |
| The dedicated machine; 2 to 53 CPU-seconds withheld in a run | 10.95, 9.35, 11.39 | 11.61, 11.94, 11.12 | Nothing; we did not find why |

The gain is at most 4%, where the target needs 30%, and the call silently did nothing on one of two machines. The second row shows the noise between equal programs.
