# What Go clients wait under faults at peak load

The policies for slow members were developed in the simulator and at up to 10,000 appends a second. These are their first runs at peak load, one of each.

## One machine

`quorlog-chaos run --peak --secure SCENARIO` on 32 cores, at commits 9adafc6 and eb9aca9. One process held all 9,000 clients.

**Nine of fourteen runs did not finish.** About 20 cores stayed busy for minutes, and members' status requests timed out. They were `leader-killed`, `leader-pauses-once`,
`leader-small-link`, `leader-runs-half-time`, `leader-machine-keeps-pausing`, `gateway-host-paused`, `zone-vanishes`, `gateways-mostly-killed` and `all-voters-late`.
The five that finished had a control p99 of about 85 ms where it was measured, against about 20 ms with the generator's own connections, so the machine had little spare CPU.

| Scenario | Result | Control's worst wait, ms |
|---|---|---|
| `leader-host-vanishes` | +236 ms, one election | 137 |
| `leader-late` | One transfer; p99 ratio 0.59 from 3 s | 160 |
| `leader-lossy` | One transfer; p99 ratio 0.48 from 3 s | 192 |
| `gateway-host-late` | Producers moved after 5.0 s, a figure that any unrelated stall inflates | 445 |
| `follower-parent-paused` | Other followers' lag +117 ms | 273 |

## Separate machines

The table is in [docs/performance.md](../docs/performance.md#what-producers-wait), measured at 3c0389c. With 1,800 clients for each 8-core machine nothing collapsed, and 0.24% of appends were hedged.
A pause still adds 1,047 ms and delays 83,000 appends, because the leader drains its backlog in arrival order ([slow-relays](slow-relays.md)). A lost zone added 829 ms, which was not traced.

## The cost of the correctness fixes

`scripts/bench-cluster 30 600 --rate 70000 --duration 15s` with TLS, alternating. The host withheld 6 to 169 CPU-seconds in a run, which decides the worst figures.

| Commit | p99 of each run, ms | Withheld CPU-seconds |
|---|---|---|
| v0.1.0 | 33.8, 120.3, 31.5, 19.4 | 22, 66, 29, 6 |
| 5a0d088, with source proofs, token leases and the shared node | 148.0, 23.6, 24.2, 18.6 | 169, 9, 20, 9 |

Three more pairs, on a machine that other work had just used, gave 9, 31 and 16 ms for v0.1.0 against 48, 109 and 13 ms for c225701. With 85 to 155 withheld CPU-seconds the medians were
137 against 89 ms. Five pairs on a quiet host then showed no difference beyond the noise, and 1% more CPU:

| Commit | p99 of each run, ms | Withheld CPU-seconds |
|---|---|---|
| v0.1.0 | 14.8, 13.6, 11.1, 11.2, 10.7 | 1.3, 2.9, 0.7, 0.2, 0.3 |
| 7d2cad9 | 15.7, 13.7, 11.6, 10.5, 11.3 | 5.9, 2.3, 0.4, 0.2, 0.2 |
