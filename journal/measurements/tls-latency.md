# The p99 with TLS at peak load

## Problem

With security on, p99 at peak load doubled for 8% more CPU time, and the first seconds were the worst ([tls-transport.md](../decisions/tls-transport.md)).
The runs below have 635 members and 70,000 appends a second, with `GODEBUG=gctrace=1` and, for some, `perf record -a -g`.

## Findings

**The leader's garbage collection multiplied its buffers.** In the second of its first collection, p99 was 151 and 93 ms in two runs. In the profiled one,
the leader spent 0.6 CPU seconds of a quarter second in page faults, nearly all in the transport's pooled buffers. Each had 256 KiB; a TLS read borrows
two and a write one. The probable mechanism: a collection suspends the goroutines that allocate, so the pool empties, and each of 600 connections allocates its own.

**The generator's collections** took 24 to 35 ms with 9,000 TLS sessions and 10 to 13 ms without, about every 2 s. That is over 1% of the run.

| Change | Effect |
|---|---|
| Buffers of 8, 64 or 256 KiB, chosen by the connection's recent reads | The leader's live heap at its second collection, without the ballast: 225 and 301 MB before, 116 to 130 MB after. Without TLS, 168 and 105 MB. |
| The generator reuses its decompression buffer | Its collections are 4 to 5 s apart once the load is steady. |
| No allocation in a socket write | The allocations were 1.5% of the gateways' samples. Not timed by itself. |

## Wrong guesses

| Guess | Profile |
|---|---|
| 600 gateways collect at the same moment | Their collections are 1% of their samples, and evenly spread. So are their page faults. |
| Gossip signatures, or handshakes of state exchanges | Neither is among the large entries of any role. |

## The first measurements

TLS adds 10% to the gateways' samples, 12% to the leader's, 13% to the followers' and 15% to the generator's. On gateways little of it is AES. It is
spread over the short functions of `crypto/tls`, which suggests cache misses. Followers spend about 15% of their first 4 s in page faults while their tails fill, with or without TLS.

**No gain in p99 has been shown.** In three alternating runs of `scripts/bench-cluster 30 600 --rate 70000 --duration 10s` in each mode, the host withheld
14 to 215 CPU seconds from each run, so the figures decide nothing. They need repeating on a steady machine.

| p99 (ms) | Without TLS | With TLS |
|---|---|---|
| Before | 312, 118, 32 | 632, 159, 56 |
| After | 262, 26, 24 | 83, 406, 546 |

On another machine, whose host withheld 1 to 5 cores, the new buffers gave 557, 637 and 331 ms with TLS, and 27 ms without.

In one run each of `quorlog-chaos run --peak --secure`, `leader-killed` passed and **`reconnect-storm` failed**. With 91,000 new TLS connections, the storm's
generators sent 7 to 9 s late and got 23% of their rate acknowledged, and 46,300 appends failed. That run was not profiled.

## Where the tail comes from

Later runs recorded each second's p99, each role's `schedstat` and every collection. The host withheld 0 to 6 cores, and the p99 of a second follows that closely.

| Source | Evidence | Change |
|---|---|---|
| The garbage of 9,000 handshakes started the generator's collection in the first measured second | It took 43 and 87 ms, and that second's p99 was 132 and 152 ms | The generator collects before the load |
| Its later collections | 27 to 120 ms each, in both modes | Less garbage: with TLS the first comes after 17 s instead of 12 |
| The leader's first two collections, while its heap grew into new huge pages | Up to 34 ms to stop the world; p99 of 175 and 230 ms | See [huge-page-faults.md](huge-page-faults.md). They now take about 10 ms, every 4 s, in both modes. |
| `crypto/tls` allocates in each read that finds no ciphertext | 1.4% of the gateways' samples | Half of those reads are skipped. Not timed by itself. |

What remains is queueing. The voters' CPUs are 78% busy and the gateways' 70%. In each second, the voters' threads run for 5.9 s and wait for a CPU for 7 s, and the
gateways' run for 9 s and wait for 15 s. At that utilization, a tenth more CPU time adds much more than a tenth to the latency. `crypto/tls` is 11% of the
gateways' samples, and AES under a quarter of that. The unlock that follows the wake-up of another virtual CPU is 27% of the generator's and 16% of the voters'.

We changed the pinning of a running cluster with TLS every 2 s, in four rounds. No layout had a clearly lower p99, so the first stays.

| CPUs of voters, followers, gateways | `SCHED_BATCH` on gateways | Median of 8 seconds: p50, p99 ms |
|---|---|---|
| **8, 5, 13** | no | 5.3, 13.1 |
| 13, of which followers share 5; 13 | yes | 5.5, 14.2 |
| 10, 5, 13 | yes | 4.8, 10.8, but three seconds of 19 to 27 |
| 10, 4, 13 | yes; no | 5.1, 15.0; 5.5, 14.7 |
| 11, 4, 12 | yes | 4.7, 19.6 |

Pinning the generator did not help either. `SCHED_IDLE` on gateways and followers that shared the other roles' CPUs gave a p99 of 109 to 621 ms.
Profile-guided optimization was not tried: about half of the gateways' time is in the kernel.

Reading this path exposed a bug. After a TLS alert in the same read as a valid frame, `Receive` waited for the poller instead of returning the error.

**The target is still missed, and no gain in p99 has been shown.** Three alternating runs of `scripts/bench-cluster 30 600 --rate 70000 --duration 20s` follow the host's
withheld CPU seconds, in parentheses. The calmest seconds had 7 to 10 ms without TLS, and 12 to 20 ms with it, before and after.

| p99 (ms) | Without TLS | With TLS |
|---|---|---|
| Before | | 1,314 (334), 21 (7), 71 (66) |
| After | 39 (103), 34 (44), 12 (12) | 189 (114), 25 (15), 83 (51) |

## Profile-guided optimization

We merged the CPU profiles of 67 members under load with TLS, and alternated three runs of 8 s at peak load with TLS.

| Build | Gateways' cores | Leader's cores | p99, ms |
|---|---|---|---|
| **Plain** | 10.9, 10.3, 10.2 | 4.2, 4.1, 4.2 | 22, 16, 18 |
| With the profile | 10.7, 10.1, 9.7 | 4.1, 4.0, 4.2 | 19, 23 (the host withheld 1.8 cores), 15 |

It saves 1% to 5% of the gateways' CPU time and shows no gain in p99. It would also compile every package a second time, so we did not keep it.
