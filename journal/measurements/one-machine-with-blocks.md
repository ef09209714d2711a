# One machine, with blocks, beside v0.3.0

`21b508fc` and v0.3.0 ran alternately on one 32-core machine, three times. Their p99 in ms, with that of v0.3.0, was 21, 21, 18 (36, 21, 15) at peak load; 456, 344, 237 (392, 199, 254) at 200,000 a second, with a follower lag of 3,420, 5,457, 4,762 (1,083, 1,321, 1,246); and 84, 67, 60 (163, 139, 139) through 16 gateways.

## Rates

Both versions had the generator of `21b508fc`. Every run was verified, and had no failed append or election. The CPUs waited 0.5 to 3.6 s for their host in each run of 70 s.

    QUORLOG_SECURE=true scripts/bench-cluster FOLLOWERS GATEWAYS --rate RATE --duration 8s --keys 1000000 --topics parcel-scans,payments --json

| Followers; gateways; rate | p50, ms | p50 of v0.3.0 |
|---|---|---|
| 30; 600; 70,000 | 6.5, 6.9, 5.8 | 9.8, 6.3, 5.8 |
| The same with `--protocol client`, whose p99 was 25, 23, 20 against 35, 19, 17 | 7.6, 7.8, 6.9 | 8.6, 6.6, 6.7 |
| 30; 600; 200,000 | 72, 66, 47 | 73, 53, 68 |
| 4; 16; 350,000 | 31, 28, 25 | 43, 37, 40 |

- **Blocks halve the p99 through 16 gateways, and gain nothing through 600 on one machine.** There a gateway reads only a few appends in a step, and the CPU time of all four loads together was equal within 2%.
- **At 200,000 a second, followers lag three to four times as much as with v0.3.0.** We have not traced that.

## Waits

    quorlog-chaos run --peak --secure --duration=12s SCENARIO

Each version used its own harness and Go client. In the first three of the six runs, the CPUs waited 1,157, 549 and 295 s for their host, and four scenarios exceeded our limit of 60 s. In the others they waited 16, 0.6 and 0.5 s.
No finished run had a failed append, a false death or a needless election.

On the calm host, a killed leader added 134 and 130 ms, against 83 in v0.3.0's one run. That may be a regression, and is not traced.

## A killed leader, traced

We suspected the kernel, which frees a killed process's memory before it closes its sockets, and a larger leader. That was wrong. We polled `/proc` during `leader-killed`, and read the voters' logs.

| Load | Version | Anonymous memory, MiB; on huge pages | Until the process is gone, ms | Longest gap, ms | Worst wait before; after, ms |
|---|---|---|---|---|---|
| Peak; 206 withheld CPU seconds with another scenario | v0.3.0 | 805; 766 | 23 | 44 | 59; 706 |
| Peak; 6 and 37 withheld | `4fab0abe` | 815; 766 | 29, 42 | 60, 126 | 78; 156, and 279; 570 |
| 60 gateways at 10,000 a second on 6 CPUs, alternately | v0.3.0 | 329 to 340 | 16, 13, 19 | 25, 19, 34 | 22; 59, and 25; 45, and 60; 101 |
| | `4fab0abe`, but for later commits | 368 | 8, 21 | 28, 37, 52 | 52; 65, and 95; 185, and 44; 106 |

Voters suspect the leader within 2 ms of its end, and a campaign starts up to 8 ms later, in both versions. The rest is the drain of the backlog through busy gateways.
The one calm run at peak load added 78 ms and met the target. The small runs have gaps that are 3 to 18 ms longer than those of v0.3.0, so **a small regression is not excluded.** Nothing was changed for it.

## Rolling restarts and idle connections

Each is one run of `4fab0abe` with TLS, unless it lists more.

| Load | Result | Target |
|---|---|---|
| `rolling-restart-all`, 60 gateways at 4,000 a second on 6 CPUs | Worst waits of 311 and 235 ms; every client ended on its gateway | Met |
| The same with 100 gateways at 10,000 a second, which fills those CPUs; a somewhat earlier build | 1,267 ms, with no failed append | **Missed** |
| The same at peak load on 32 cores; 31 withheld CPU seconds | 12.7 s, after 530 ms before the restarts; no failed append. The clients made 57,283 dials for 5,007 moves, and the harness reached its limit of descriptors in the second group. | **Missed** (hang-1620) |
| 28,000 idle connections beside 8,000 a second through 40 gateways, on 6 CPUs | p99 of 12 and 11 ms, against 21, 11 and 40 without them | Met |
| 241,000 idle connections beside peak load on 32 cores; 97 withheld CPU seconds | p99 of 115 and 117 ms, against 23, 34 and 37 | **Missed** |

The idle connections came from 16 processes of `quorlog bench --rate 50 --producers 15063 --readers 0`, and each p99 is of a further `quorlog bench --rate 70000 --duration 6s`. That miss was not profiled.
Those generators share the machine, and examine each connection ten times a second.

The restart at peak load was not compared with a build without [pacing](../decisions/mass-reconnects.md#pacing-as-merged), which slows a saturated gateway's handshakes and may add dials. No earlier build finished it either.

## Idle connections, profiled

The same load on a calm host, with one cluster for each build. Each cell is one `quorlog bench --rate 70000 --duration 6s`, as p50/p99 in ms. The builds did not alternate.
In the last row the 16 idle generators have had SIGSTOP, so their connections stay open and they use no CPU time.

| Connections | Keepalive probes after 15 s, as merged | After 120 s, at both ends |
|---|---|---|
| 9,000 | 5/23, 5/24 | 4/16, 4/16 |
| 250,000 | 10/59, 8/34, 9/43 | 7/31, 6/26, 6/26 |
| 250,000, with stopped idle generators | 5/60, 4/16 | 4/14, 4/15 |

- **The idle generators cause most of the difference.** In `perf record -a -g` they took 1.3 cores of a machine that already used 25. Each also polls the five voters' status every 50 ms, which took the voters 0.3 cores.
  We did not separate those two. Their examination of each connection, which we had suspected, is at most 0.2 cores.
- **The gateways hardly notice the connections.** They took 11.6 to 11.8 cores instead of 11.2, and garbage collection 0.3 to 0.4 instead of 0.2.
- **Keepalive probes may cause a tail.** The kernel sent 230,000 to 330,000 of them during each measurement, probably in bursts, because the connections were opened together. They did not show in the 3 s of the profile.
  Without them, the p99 of 60 ms did not recur. That is one sample, and the second build was also faster with 9,000 connections, so the gain is unproven. The change was not merged: it would keep the connections of a lost host for 255 s instead of 150.

The target of 1.5 times is missed with running generators, at 1.4 to 2.5 times. With stopped ones it is met in one of two measurements as merged. Generators on another machine would decide it.
