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

### Why they did not finish

We had blamed the clients' dials. A run with counters collapsed before its fault, with 40,000 retries a second, and the dials surged only after that. There were two feedback loops.

1. `quorlog-chaos` passed every `fsync` of the voters through a goroutine of the process that also ran the clients. Their backlog delayed commits, which added to the backlog.
   Without that interception, the retries in 22 s fell from 1,060,000 (`gateway-host-paused`) to 10 (`leader-pauses-once`), but the dials continued.
2. Clients counted their own process's lateness against their gateways; see [client-hedging](../decisions/client-hedging.md#thousands-of-clients-in-one-process).

Every run has finished since.

### The machine has little spare CPU

Without a fault, the gateways used 10 to 11 cores, the generator 6.6, the voters 5 and the followers 2.9. Of the generator's time, 35% was system calls, 26% the one `write`
of each append, which on loopback includes the delivery. The scheduler took 8%, the tailing readers 8% and the call's timeout 5%. No part of the client was worth a redesign.

With `--low-priority-gateways`, the gateways used 7 to 10 cores, and the pause's worst wait was 1.2 and 1.4 s against 2.2 s. The host was also quieter in those two runs, so this is no clean comparison.

- Latency has spikes of 100 to 400 ms without a fault, more of them early in a run. They were not traced. They inflate the control window, which flatters added waits and p99 ratios, and they also land in the measured window.
  In one run of `gateway-host-paused`, appends of the fault's first 2 s waited at most 235 ms, and the worst wait, 504 ms, came 3.6 s after the onset.
- A lost zone makes 3,000 clients of one process dial at once. In the two runs with counters, they moved within about 2 s. [Warm second connections](../decisions/client-hedging.md#a-warm-second-connection-or-a-dial-on-demand) were rejected, and session resumption was not built.
- The delay line runs in the generator's process too. `all-voters-late` and `producers-on-slow-links` pass most of the traffic through it, and appends waited for 20 to 29 s.
  Their counts of elections stand, but we suspect that their waits measure the delay line.
- `zone-vanishes` had worst waits of 1.8 and 2.2 s on the profiled machine, and of 7.2, 11.4 and 11.9 s on the one of the [table](../measurements/released-versions.md#what-producers-wait). In the last two, nearly all appends
  waited over 100 ms, and the oldest were acknowledged only after the zone had returned. This was not traced.

Six runs at cc5f1ab had gateways at normal priority. The first two were on a newly started machine, and lost 51 and 79 CPU-seconds to its host. Later series wrote to 48 GB of memory first.

| Scenario | Control's worst wait, ms | Worst wait, ms |
|---|---|---|
| `leader-pauses-once` | 9,415 | 1,850 |
| `zone-vanishes`, cut off for 20 s | 25,885 | 25,927 |
| `gateway-host-paused` | 276 | 1,124 |
| `leader-killed` | 190 | 158 |
| `leader-late` | 147 | 387; p99 ratio 0.70 |
| `leader-small-link` | 234 | 2,657; p99 ratio 0.73 |

`zone-vanishes` at 306b280 had a worst wait of 14.0 s, of 17.9 s with gateways at normal priority, and of 1.7 s at half the load and normal priority.
A branch that redials the leader sooner and tries several candidates at once had 13.3, 11.6 and 2.8 s. At half the load no append waited for the zone's return,
so we suspect an overload that sustains itself on the saturated machine.

The runs in docs/performance.md are from b6d07f0, 0d9cb54 and 306b280. All have a bug of 12dc839, with which gateways redial a silent leader 1 s late.

The runs of that time, with gateways at nice 10, had a p99 of 52 to 148 ms without a fault:

| Scenario | Target | Runs |
|---|---|---|
| `gateway-vanishes` | +200 ms | -13 |
| `gateway-host-paused` | +200 ms | **+478, +980, +413** |
| `gateway-host-vanishes` | +200 ms | **+254, +368** |
| `gateway-late` | Its producers' last wait of 300 ms is within 2 s | No such wait |
| `gateway-host-late` | The same | **4.7 s, 3.2 s**; such waits also occur without a fault |
| `gateway-uplink-late`, with 30 gateways at 5,000 appends a second | The last wait of 300 ms is within 8 s | 4.1 s |
| `leader-late`, `-lossy`, `-runs-half-time`, `-small-link` | p99 within 1.5x from 3 s on; at most one transfer | 0.44x, 0.64x, 1.07x, **1.73x**; one transfer each |
| `leader-killed` | +100 ms | **+314**, -32, -86 |
| `leader-host-vanishes` | +250 ms | **+511**, +219, +153 |
| `leader-pauses-once` | No election; +900 ms; 70,000 delayed | No election; **+1,279, +1,048, +1,094; 94,000, 89,000, 97,000** |
| `leader-machine-keeps-pausing` | One transfer; later pauses add nothing | One transfer; -81 ms |
| `every-leader-late`, for 12 s | At most one leader change | One |
| `all-voters-late`; `overload-leader`, which has its own load | No leader change | None; but waits of up to 20 s in the first |
| `zone-vanishes` | +600 ms | **Worst waits of 7.2, 11.4, 11.9 and 14.0 s**; latency did not recover while the zone was gone |
| `follower-parent-paused`, `-late`, `-killed`, `-vanishes` | Other followers' lag +200 ms; its reader's lag 500 ms | -23, +88, -18, +4; 80, 127, 50, 127 |
| `gateways-mostly-killed`, 540 of 600 | Listed dead in 5 s | 4.3 s at p99; the worst wait was 5.4 s |
| `producers-on-slow-links` | No leader change or false death; hedges under 2% | None; 0.65%; but waits of up to 29 s |

## Removing the instrument's noise

Unless stated, each figure is one run, on a 32-core machine on which builds also ran. They guided the work, and do not establish the size of a gain.

### The spikes were the generator's garbage collections

Four generators ran in turn against one cluster with TLS, for 6 s each. The first also met cold gateways, and a profiler ran for 2 s of the first two.

| Generator | p99, ms | Worst wait, ms | CPU-seconds |
|---|---|---|---|
| As it was: 12 threads, a ballast of 420 MB | 52 | 115 | 55 |
| `GOGC=off` | 12 | 35 | 55 |
| That, pinned to the six CPUs that no member uses | 1,163 | 1,615 | 51 |
| Six such processes of one thread and 1,500 clients each; two of them | 11, 12 | 41, 60 | 46 in all |

In `quorlog-chaos`, a collection came every 3 to 5 s and marked for 100 to 470 ms. Each stall added thousands of goroutines, whose stacks made the next collection longer.
The generator now reserves 4.5 GB on huge pages before it connects, which takes 1 to 3 s, and lasts for about 20 s. `leader-pauses-once` then had a control p99 of about 20 ms and a worst wait of 45 ms.
Longer scenarios still meet a collection. Several processes would use 16% less CPU, but their records would have to be merged, and that was not built.

| Other change | Why | Evidence |
|---|---|---|
| Calls reuse goroutines in LIFO order, without a limit on idle ones | Each backlog grew new stacks | Not timed by itself |
| The delay line is a child process | Its packets waited in the clients' run queue | It took 0.3 cores in `all-voters-late` |
| Vanished members are stopped, and killed only on healing | Freeing 221 processes took the survivors' CPU time | Not timed by itself |
| The load ramps up for 2.5 s | New gateways take 250,000 page faults a second | The first second's p99 fell from 118 to 311 ms to under 20 ms, at a third of the rate |
| With relays, gateways get 16 CPUs instead of 13 | Theirs were saturated without a fault, while five others were idle | The control's p99 was 95 to 155 ms before, and 22 to 136 ms in two runs after |

### What failed

- **`SCHED_IDLE` for gateways on 24 or all 32 CPUs** was meant to give them every idle cycle. Both runs collapsed in their first second, with waits of 16 and 20 s and up to 213 false deaths.
- **`--low-priority-gateways`** gave `zone-vanishes` a worst wait of 8.8 s, against 3.7 s without it. The commit "Remove --low-priority-gateways" removes it.
- **The executable on huge pages** did not prevent a collapse in either of two runs.
- **A newly started machine** lost 230 and 261 CPU-seconds to its host in its first two pairs of runs. Of eleven runs there, before the ramp and the changes to the census, seven did not finish within 42 s.
  The others had worst waits of 196 ms or more in their control windows. Write to the machine's memory first.

The machine still has only about four spare cores at peak load. If its host withholds two or three, a backlog makes clients ping, compare and dial, and that work can sustain it.

### A lost zone

The election takes 180 ms. The rest was saturation of the gateways' CPUs, from three sources.

1. They were saturated before the fault, so nothing drained the backlog.
2. The census of gossip took up to 4.8 cores; see [gossip-mass-failure](../decisions/gossip-mass-failure.md#the-census-delayed-the-appends). Without any census the worst wait was still 11.8 s in one run, so it was not the only cause.
3. In that run and another, 3,200 moves took 230,000 to 270,000 dials. We suspected the generator's limit of 20,000 descriptors, but a later run peaked at 14,200.
   The client has since been changed so that comparisons do not amplify an overload.

With all changes, the worst wait was 1,546 ms against a control of 105 ms, with 10,500 dials. The median was back at 34 ms after 2 s, and rose to 148 ms when the verdicts came.
That misses +600 ms. Both ends of about 6,500 TLS handshakes share the machine: connecting 9,000 clients takes it 1.7 s without a load. `gateway-host-paused` added 347 ms, and its worst waits came with the verdicts and the resumption, not at the onset.

### Late voters

With the delay line in its own process, `all-voters-late` had a worst wait of 7.1 s instead of 20 s, no failed append and no lost packet. The median returned to 220 to 300 ms after 10 s,
as it does on separate machines, so the rest is probably not the instrument's. `leader-late` had one transfer, but a backlog followed it for 3 s, with waits of up to 1.5 s.
Its p99 ratio was therefore 19. That was not traced. `producers-on-slow-links` was not run again.

## Separate machines

A first run at 3c0389c had no readers, quieter machines and a p99 of 30 ms. With 1,800 clients for each 8-core machine nothing collapsed, and 0.24% of appends were hedged.
A vanished gateways' host added 160 ms, a killed leader 70, a pause 1,047 and a lost zone 829. [Later runs](faults-on-separate-machines.md) cover every fault.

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

## Ten rounds

The manual's figures are ten rounds of eight scenarios at 6cb9643, on a machine whose host withheld 3 to 55 CPU seconds in each round of four minutes. Variants of a fault took turns.
The killed leader's miss and the late leader's miss are in the two rounds with the most withheld time.

We first tried a machine that lost 5 to 34 CPU seconds in each single run, and gave up after 18. Its worst wait without a fault was 53 to 359 ms. No append failed.

| Scenario | Runs on that machine |
|---|---|
| A gateway vanishes; its host is paused | +110; +443 |
| Its host is late, until the last wait of 300 ms | 6.0 s, with a control of 359 ms; 0.1 s |
| The leader is late; lossy | 2.16x; 0.95x |
| It is killed; its host vanishes | +64, +117; +273, +284 |
| One pause; later pauses | +1,183 and 106,000 appends; +450 |
| Every leader is late | One change |
| A zone vanishes | +7,521 |
| A parent is paused; late | -286; +41 |
| 540 gateways are killed | Dead after 4.3 s; a worst wait of 9.3 s |
