# The p99 with TLS at peak load

## Problem

With security on, p99 at peak load doubled for 8% more CPU time, and the first seconds were the worst ([tls-transport.md](tls-transport.md)).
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

## What remains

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
