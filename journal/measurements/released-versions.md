# The figures of v0.1.0 and v0.2.0

This was the manual's page on performance until v0.3.0. [The present page](../../docs/performance.md) has the current figures.

**Peak load** is 70,000 JSON events a second, of 522 bytes on average, from 9,000 producers through 600 gateways to 5 voters, with random request IDs,
1% resent duplicates and one reader on each of 30 followers. Latency counts from the intended send time. Every run reads the log back and verifies it.

Unless stated, one 32-core AMD EPYC virtual machine with one disk runs all members and the load generator, with default settings and no TLS. The followers
share the voters' disk, so `dev` lets them cache only 128 MiB/s in all. "8.0 (11)" is the median and the worst of three runs, unless a section gives another count.
The host sometimes withholds CPU time from the machine, which raises the worst figures.

These sections measure v0.1.0, unless a row says otherwise: Five voters, beside other logs; Faults of the leader; Faults of other members; Catch-up and replay;
Storms and overload; A billion request IDs; Reads. The others measure v0.2.0. The [journal](cost-of-fixes.md) compares later commits with it.

## What producers wait

The load is peak load with TLS from 9,000 default Go clients. "+" is the worst wait of any append, in ms, above the worst wait before the fault.
Cells list each run, or give the median and the worst of ten. Bold figures miss their target. Every receipt matched the log, and appends failed only where a row says so.

- **One machine:** `scripts/measure-waits --duration=12s SCENARIO...`. Without a fault, p99 was 12 to 27 ms and the worst wait 26 to 261 ms.
- **Separate machines:** `scripts/run-fault-host` on 21 virtual machines of 8 cores: five voters, twelve hosts of gateways and followers, and four of producers. Round trips take 2 to 3 ms.
  The hypervisors withheld up to a fifth of the CPU time. Without a fault, p99 was 51 to 240 ms, so a figure can meet or miss its target by chance.
  Cells marked * are from an earlier commit, on 25 noisier machines.

| Fault | Target | One machine | Separate machines |
|---|---|---|---|
| A gateway vanishes, or is paused | +200 | +127, +118, +94 | +61, +192, -145 * |
| Its host is paused | +200 | **+222, +269, +300, +324** | **+490, +403, +234** |
| Its host vanishes | +200 | +194, **+359**, +182 | **+3,167, +306, +213** |
| Its host sends 300 ms late | No wait of 300 ms after 2 s | 0 (0.03) s | 0, 1.6, 0.7 s * |
| The leader sends 50 ms late | One transfer; p99 within 1.5x from 3 s on | 1.09, 1.09, **1.69** | 0.39, **6.2** * |
| It loses 3% of its packets | The same | 0.96, 1.01, 1.04 | 0.42, 0.77 * |
| It runs half the time | The same | 1.08, 0.78 | 1.30, 1.09 * |
| Its link is too small | The same | 1.25, 1.05 | 0.55, 0.92 * |
| The leader is killed | +100 | +75 (**+149**); met in nine | **+4,159, +185, +139** |
| Its host vanishes | +250 | +243 (**+285**); met in six | +225, +222, and a wait of **1,219** after a control of 3,789 |
| It is paused for 900 ms | No election; +900 | **+1,235, +1,042, +924** | **+1,005, +1,181, +3,096** |
| | 70,000 appends over 100 ms | **85,000, 88,000, 99,000** | **136,000, 103,000, 150,000** |
| The same with `--replace-paused-leader` | One election | | +198, +82; 4,500 and 40,000 appends * |
| The same machine keeps pausing | One transfer; later pauses add nothing | -3, +6, +4, -2, +3 | **+26, +179** * |
| Each new leader gets the fault | One leader change | 1, 1 | 1, 1 * |
| All voters send 50 ms late | No leader change or failed append | None in two runs | None in three runs with CUBIC; 0 and **331** failed appends with BBR |
| Other producers offer 980,000 appends a second | The same | | No leader change; 0, **2,826** and **30,101** failed appends |
| The leader and a third of the hosts vanish | +600 | **+958, +1,690, +1,596** | **+614**, +489, **+627** |
| A follower or its host is paused, late, killed or gone | Other followers' lag +200 | +57 (+94) | +155 (**+485**) in 15 faults * |
| | Its Go reader's lag, 500 ms | 118 (126) in eight runs | 255, 216, 313 * |
| 540 of 600 gateways are killed | Listed as dead in 5 s | 4.1 to 4.2 s in five runs | 4.1, 4.1 s * |

The misses have these causes. The journal has the traces and the other runs, for [one machine](waits-at-peak-load.md) and for [separate machines](faults-on-separate-machines.md).

- A client leaves a silent gateway after about 120 ms. When a whole host or zone fails, hundreds or thousands of clients then make TLS handshakes at once.
  On one machine, the 60 survivors of 600 gateways made appends wait for 4.1 to 8.6 s.
- The backlog of a pause drains at about 200,000 appends a second, and the target needs 350,000.
- When round trips lengthen suddenly, the congestion control BBR keeps its small window for up to 10 s. Use CUBIC, Linux's default, on voters.

An hour without a fault had no leader change, no suspicion and no failed append, and 0.003% of the appends were hedged. It ran 425 members at 2,000 appends a second on two machines of 4 cores,
which competing processes helped to keep over 85% busy. The 400 Go clients sent 100 to 140 ms late and lost 1% of their packets.

## Peak load

`scripts/bench-cluster 30 600 --rate 70000 --duration 10s`. No append failed. The first four rows are five alternating runs. Those marked * are runs of 20 s on other machines of the same kind.

| Variant | p50, ms | p99, ms | p99.9, ms | Follower lag p99, ms |
|---|---|---|---|---|
| Native protocol | 3.5 (4.1) | 7.9 (9.4) | 16 (19) | 7.8 (7.8) |
| The same with v0.1.0 | 3.4 (3.9) | 8.9 (9.7) | 16 (18) | 7.8 (8.2) |
| TLS and tokens (`QUORLOG_SECURE=true`) | 5.1 (5.9) | 14.3 (18.7) | 26 (30) | 11 (11) |
| The same with v0.1.0 | 4.5 (5.5) | 13.1 (15.9) | 24 (31) | 11 (12) |
| v0.1.0 with `--payload random` * | 3.6 (4.0) | 9.1 (12) | 17 (21) | 11 (11) |
| v0.1.0 with `--protocol http` * | 4.1 (4.8) | 13 (17) | 22 (43) | 8.1 (8.8) |
| v0.1.0 archiving to SeaweedFS on the same machine (`scripts/bench-archive`) * | 4.1 (6.1) | 10 (18) | 20 (34) | 8.2 (9.9) |
| A bare commit path, which only batches, replicates and syncs, on 600 connections * | 2.4 (2.9) | 5.4 (5.5) | | |

The first and third rows predate topics and the key index. With those built in, four alternating runs had a p99 of 8.1 (8.3) ms against 7.7 (9.0), and with TLS and two topics 14.1 (17.0) against 14.0 (15.1).
A load with `--topics` and `--keys 1000000` had 9.1 and 10.5 ms in two quiet rounds, against 8.6 and 10.9 without. On a busy host it [can cost more](peak-load.md#topics-and-keys).

The baseline, commit `8e44554`, is the first that carried this load. On a machine whose host withheld a fifth of its CPU time, the baseline's p99 was 2,228 (2,534) ms, with its own, heavier generator.
v0.2.0 had 56 (76) ms in alternating runs.

These targets are missed, because each append wakes its gateway twice and costs the leader a packet each way. The figures are from runs of 3 s, of an
[instrumented build](../decisions/wakeup-coalescing.md) of v0.2.0, whose read-back results were not recorded. `scripts/measure-cpu 30 600 10 --rate 70000` measures the cores.

| Figure | Measured | Target |
|---|---|---|
| The leader's cores at peak load | 4.3 (4.4) | 2.2 |
| The gateways' cores at peak load, from verified runs of v0.2.0 itself; v0.1.0 used 9.5 (9.5) | 9.1 (9.3) | 6.4 |
| p99 through 600 gateways | 438 (705) ms at 250,000 appends a second | 50 ms at 400,000 |

Idle, the 635 members use 0.69 (0.77) cores with v0.2.0, and 0.67 (0.74) with v0.1.0, in alternating runs of 4 s. A gateway of v0.1.0 uses 26 MB (`scripts/measure-cpu 30 600 20`).

## Highest rate

`scripts/bench-cluster 0 0 --producers 64 --duration 4s --rate RATE` sends JSON events directly to the leader. The target, a p99 of 50 ms at 1,600,000 a second, is missed:
the one goroutine that orders appends [saturates](../decisions/leader-throughput.md) near 1,150,000.

| Offered appends a second | Answered a second | p99, ms | p99 of v0.1.0, ms |
|---|---|---|---|
| 1,100,000 | 1,095,000 (1,080,000) | 62 (170) | 604 (1,491) |
| 1,200,000 | 1,148,000 (1,143,000) | 311 (589) | |
| 1,600,000 | 1,144,000 (1,058,000) | 2,295 (2,676) | |

## Five voters, beside other logs

`scripts/bench-cluster 0 0 --producers 64 --duration 4s --payload random --rate RATE`. The others ran in the same minutes with the same event sizes, five processes
and fsync before each acknowledgement. dragonboat is a library, with no client protocol or deduplication. Cells are p99 in ms, and those marked * are from runs of 5 s on another machine.

| Appends a second | quorlog | With JSON events | etcd 3.7.5 | NATS JetStream 2.15.3 | dragonboat v4 |
|---|---|---|---|---|---|
| 5,000 | 2.8 (3.2) | | 6.1 (7.1) | 40 (45) | |
| 20,000 | 3.3 (4.3) | | 17 (51) | 78 (91) | |
| 100,000 | | | | | 4.7 (6.0) * |
| 150,000 | | | | | 5.9 once, twice not held; 6.4 (7.9) * |
| 175,000 | | | | | Not held * |
| 400,000 | 14 (20) * | | | | |
| 600,000 | 24 (30); 33 (87) * | | | | |
| 700,000 | 85 (not held) * | | | | |
| 800,000 | | 29 (31), and with TLS 35 (37) * | | | |
| 1,000,000 | | 312 (690); 59 (83) * | | | |

70,000 events of 4 KiB a second (`--event-size 4KiB`) are held at a p99 of 12 (12) ms. The five voters then write 1.45 GB/s to a disk that takes 1.8 to 2.5 GB/s.

## Separate machines

Each voter has an 8-core virtual machine, and ten 4-core machines each run `quorlog bench --protocol client --rate 7000 --producers 900 --readers 0`, with TLS, for 7 or 8 s.
Round trips take 2 to 3 ms, through tunnels that use the machines' CPUs, and speeds vary between machines and runs. The load starts at once, and p50 and p99 omit its first 2 s.
Cells have one figure for each run, in ms. The [journal](../decisions/relay-topology.md) has the method, and the prototype that measured the present relays.

| Hosts of gateways and followers | p50 | p99 | p99 of the first 2 s | Follower lag p99 | The bare commit path's p99 |
|---|---|---|---|---|---|
| 200 of 2 cores | 16, 13, 14 | 36, 30, 35 | 73, 73, 64 | 47, 36, 37 | 21 |
| The same with v0.1.0, 15 minutes earlier | 23, 15, 14 | 61, 54, 33 | 182, 230, 179 | 148, 194, 148 | 29, 24, 141, 28 |
| 40 of 4 cores, with v0.1.0 and a reader beside each follower | 15 | 44 | 41 | 57 | 42, 21, 130 |

Three targets are missed:

- On 200 hosts, the first 2 s have 1.8 to 2.4 times the steady p99. The target is 2.
- On 40 hosts, p99 is 2.1 times the bare path's best, and no other choice of relays lowered it. The target is 1.4.
- At 210,000 appends a second on 40 hosts, with a relay on each, p99 was 178 and 160 ms, and the follower lag's 2.0 and 1.0 s. The targets are 50 and 200 ms.
  Machines that lost a third or more of their CPU time to their hypervisors set these figures.

The feed of random bytes needs 40 MB/s, at which the tunnels stall even a plain TCP stream. With v0.1.0, followers then [lagged by 304 to 691 ms](latency-on-separate-machines.md) at p99.

## Voters on 1 Gbit/s

Peak load of `--payload random` for 24 s, with TLS. Five 8-core voters are each capped at 1 Gbit/s, and each voter but the leader is paused for 900 ms in turn.
Eight more virtual machines each run a gateway, a follower and `quorlog bench --member-host HOST --rate 8750 --producers 64`. Three alternating runs:

| | v0.2.0 | v0.1.0 |
|---|---|---|
| Acknowledged a second | 69,900; 69,900; 70,000 | 61,300; 61,100; 60,900 |
| Failed appends | None | 19,480; 18,736; 9,253 |
| p99, ms | 85; 93; 78 | 10,000; 10,000; 9,100 |
| Worst wait, ms | 143; 131; 143 | Over 10,000 |
| Lag p99 of the worst follower, ms | 147; 114; 166 | 1,511; 1,743; 1,674 |

The leader sends 85 MB/s, because [two voters forward its batches](../../docs/write-path.md#a-congested-leader). Appends wait about 100 ms until it has detected the congestion,
which it does again every five minutes. The [journal](../decisions/batch-forwarding.md) has other faults and the alternatives.

## Faults beside v0.1.0

The scenarios of the next three sections, alternating between both versions on machines of 8 cores, at 10,000 appends a second. Rows marked * had 635 members at 500 a second.
A cell with commas lists each run. No run had a false death.

| Fault | Figure | v0.2.0 | v0.1.0 |
|---|---|---|---|
| The leader's fsync stalls | Gap, ms | 13 (47) | 9 (10) |
| Its disk hangs | | 14 (14) | 16 (35) |
| It is paused for 900 ms repeatedly, which now causes one transfer | | 912 (932) | 916 (917) |
| It is killed | | 21 (36) | 22 (80) |
| Its host vanishes | | 175 (193) | 316 (327) |
| All its links drop | | 173 (174) | 320 (337) |
| They drop for 900 ms, ten times | | 990, one run at 3,000 a second on another machine | 945 (953) |
| It is paused permanently | | 1,139 (1,146) | 1,149 (1,151) |
| It cannot receive | | 378 (402) | 502 (551) |
| It cannot send | | 167 (178) | 309 (317) |
| It loses its link to a voter; to gateways | | 8 (8); 9 (13) | 9 (14); 10 (12) |
| SIGTERM | | 19 (26) | 38 (138) |
| Rolling restart | | 17 (99) | 14 (31) |
| A gateway is killed * | Seconds until it is listed as dead | 0.29 (0.30) | 0.28 (0.28) |
| It is paused * | | 4.7, 4.3 | 4.2 (4.4) |
| All its links drop | | 3.8 (4.1) | 3.9 (3.9) |
| Half of the members are cut off for 30 s * | Seconds until views merge | 3.6 | 3.7, 3.5 |
| A voter catches up on 300 MB; with one slow source | Share of the spare link, % | 94 (93); 96 (95) | 97 (94); 94 (92) |

An outage of the leader's host of 150 to 300 ms now causes an election, but producers wait less: 256 ms against 379 ms, in one outage of 200 ms at peak load.

## Faults of the leader

The median of ten runs of `quorlog-chaos run --peak NAME` and the worst of eleven, and three runs at peak load with TLS on [17 machines](failover-on-separate-machines.md#a-repetition-on-17-machines).
The gap is the longest time without an acknowledgement. No append failed.

| Fault | Elections | Gap, ms | On separate machines |
|---|---|---|---|
| fsync stalls for 900 ms | 0 | 9 (18) | 7 (15) |
| Disk hangs | 1 transfer | 15 (18) | 18 (19) |
| Paused for 900 ms; the backlog is gone after 243 ms | 0 | 913 (1,732) | 913 (914) |
| Killed | 1 | 44 (58) | 69 (171) |
| Host vanishes | 1 | 317 (344) | 303 (309) |
| All links drop | 1 | 310 (340) | 305 (306) |
| The current leader's links drop for 900 ms, ten times | 1 | 942 (954) | 300 (311), for the first leader's links |
| Paused permanently | 1 | 1,122 (1,143) | 1,105 (1,115) |
| Cannot receive | 1 | 529 (547) | 1,217 (1,219) |
| Cannot send | 1 | 324 (359) | 1,116 (1,117) |
| Loses its link to one voter | 0 | 12 (17) | 7 (8) |
| Loses its links to 30 gateways, whose producers wait 450 ms | 0 | 13 (17) | 5 (12), for 50 gateways |
| SIGTERM | 1 transfer | 17 (32) | 14 (16) |
| Rolling restart | 1 to 3 transfers | 21 (32) | 26 (28) |

A build shared the machine with the pause of 1,732 ms, and the next longest was 955 ms.
On the separate machines the one-way faults followed other link failures, which had raised the timeout from 300 ms to 1.1 s.

## Faults of other members

`quorlog-chaos run --peak NAME`: ten kills and ten pauses of a voter, a follower or a gateway, with medians of the first nine. None caused an election or a failed append.

| Fault | Until 99% of members list it as dead | Other producers' p99, relative to no fault |
|---|---|---|
| Killed | 0.29 (0.32) s | 1.18 (1.54) |
| Paused | 4.2 (4.6) s | 1.23 (1.34) |
| All links drop, two runs | 4.0 s | |
| None, which shows the noise | | 1.30 |

Ten minutes of 5% packet loss, of 500 members joining at once, and of 30 gateways that run for 50 ms in every 3 s caused no false death and no election
(two runs each, with 635 members at 500 appends a second).
After half of the members are cut off for 2 minutes at peak load, views merge in 3.0 s (two runs).

## Catch-up and replay

`quorlog-chaos run --peak --history-size 10.6GB 'history-*'`. Each voter's link is capped at twice the leader's traffic during a catch-up. No run caused
an election, or copied history from the leader. Ratios compare with the same load without the transfer.

| History | Share of the spare link or disk | p99 ratio, voter's catch-up | p99 ratio, 30 replays |
|---|---|---|---|
| 30.4 GB of events, 11.9 GB on disk, copied at 81 to 95 MB/s | 96%, 86%, 93%, 86% | 1.15, 1.26, 1.36, 0.87 | 1.05, 1.37, 1.13, 0.77 |
| 500 MB and one slow source, with 47 members; with 635 and TLS | 90%, 90%; 59% | 1.73, 1.20; 1.25 | |
| 17 machines and an empty voter: 11.5 GB of events, 4.5 GB on disk | 61%, 65%, 69% | 0.90, 2.32, 0.84 | 0.92, 1.06, 1.04 |

The 2.32 comes from one host that lost up to three cores to its hypervisor. The other eleven had 1.20. Those runs sent each source an equal share of the requests, so the slowest could limit them.
Requests now go to the source with the [shortest backlog](../decisions/history-pacing.md#a-slow-source-still-blocked-the-others).
With v0.2.0, 10 members, 30,000 appends a second and 200 MB, a catch-up used 97% (95%) of the spare link at a p99 ratio of 0.9 (1.2). Thirty replays of 500 MB at peak load, on a noisy machine, had 2.1 (3.2), which misses the target of 1.5. v0.1.0 had 2.7 (5.0) there.
The host withheld 2 cores during the fourth run of the first row, so its controls had a p99 of 111 and 31 ms. The second row's windows are short enough for one spike to set a ratio.

## Storms and overload

`quorlog-chaos run --peak reconnect-storm 'overload-*'`. No run had an election.

A storm has 100,000 connections and 210,000 appends a second for 10 s. A failed append was refused until its timeout of 10 s.

| Storm | Failed appends in each run | Backlog gone after, s |
|---|---|---|
| One machine | 0, 0, 0 | 1.0 (1.7) |
| With TLS, and both ends of every handshake on that machine | 32,692, 1,390, 1,218, 5,983 | 7.6 (8.5) |
| 17 machines with TLS, and 8 threads on each gateway | 0, 0, 0 | 5.9 (6.7) |
| The same, with `--threads 1` | 0, 0, 0 | 3.2 (4.9) |

By default a gateway [uses one thread](../decisions/gateway-threads.md) until that is half busy. No storm on separate machines has run with that default.

The table's storms are of v0.1.0. v0.2.0 also misses the targets with TLS on one machine, which are no failed append and 5 s: one run failed 6,365 appends, with a backlog of 5.3 s and no false death.
The gateways' CPUs are full, and the generators send up to 5 s late. Three runs on a host that withheld half of the CPU time did not finish within 80 s. The [journal](../decisions/tls-storm.md#the-collapse-after-v010) has the profile.

At twice the capacity:

| Bottleneck | Gateways | Goodput, share of the best | Refusal p99 | Worst gateway's share, relative to the mean |
|---|---|---|---|---|
| Leader's CPU, v0.2.0, one run | 600 | 89%, below the target of 90% | 0.55 s | 55% |
| Gateways, on one CPU, v0.2.0, beside three other runs | 3 | 43%, 86%, both below the target | 0.7 to 0.9 s | 92% in the first |
| Gateways, on two CPUs; v0.2.0, under a profiler | 600 | 65% | 2.5 s | Under 1% |

In the first row, equal steps of load differ by up to 30%, and the slow ones coincide with withheld CPU time. In the last row each gateway gets about 3 ms of CPU time a second, too little even to refuse, but none is declared dead.
After 8 s at 1.25 times the leader's capacity, with retries, the backlog lasted 3.7 s and no append failed (the same run). Other runs [failed appends](../bugs/hang-160-overload-burst.md). The [journal](../decisions/admission.md) has the runs of earlier designs.

## Beside a client with a backlog

`go test ./internal/testing/e2e -run '^$' -bench BacklogNeighbour -benchtime 1x`, with v0.2.0. One producer sends 3,000 appends a second, at a p99 of 3 ms, while another client works through a million old events.
No append failed. Bold ratios miss the target of 1.5. The row marked * ran on a shared machine, and the Kafka row six times on noisy 8-core machines.

| The other client | Voters' threads | Its events a second | The producer's p99, ms | Ratio to no other client | p99 of the first 0.5 s, ms |
|---|---|---|---|---|---|
| 16 filtered scans on the leader | 2 | 356,000 (355,000) | 4.1 (4.3) | 1.4 (1.4) | 29 (35) |
| A Kafka consumer that replays | 2 | 599,000 (362,000) | 8.2 (20) | 1.4 (**2.5**) | 8.5 (22) |
| Resends of archived request IDs, from a directory | 2 | 23,600 (23,200) | 5.9 (6.8) | **2.0 (2.1)** | 86 (97) |
| The same * | 8 | 94,000 (92,000) | 11 (14) | **1.51 (3.1)** | 31 (62) |
| Resends of local request IDs in random order | 2 | 16,000 (8,000) | 4.6 (5.1) | **1.56 (1.66)** | 16 (22) |
| The same | 8 | 57,000 (48,000) | 3.8 (4.4) | 1.34 (**1.53**) | 10 (14) |

The p99 and the ratio omit the first 0.5 s. With no other producer, random resends reach 74,000 (73,000) a second on two threads, and 150,000 (146,000) on eight. The target is 70,000.
This release also decompresses the batch of each such resend, to compare its events, and reached a third of the earlier rate on two threads in one run on a busy machine.
The [journal](../decisions/background-scheduler.md#what-remains) has the causes.

## Beside a flood

`go test ./internal/testing/e2e -run '^$' -bench BacklogNeighbour/appends -benchtime 1x`, with v0.2.0. One producer sends 3,000 appends a second to voters with two threads, at a p99 of 3 ms,
and one other client sends new events. No append failed. Cells are the median and the worst of three runs, or of six in the rows marked *. Bold ratios miss the target of 1.5.

| The other client | `--client-window` | Its events a second | The producer's p99, ms | Ratio to no other client |
|---|---|---|---|---|
| 256 HTTP requests that each send 100 bytes a second | Default | 190 | 3.6 (3.6) | 1.2 (1.2) |
| A Go producer without pauses * | Default | 189,000 (168,000) | 18 (33) | **5.5 (11)** |
| | 128 KiB | 60,000 (53,000) | 5.3 (6.2) | **1.8 (1.8)** |
| A Kafka producer that uploads * | Default | 411,000 (389,000) | 23 (27) | **7.1 (8.4)** |
| | 128 KiB | 200,000 (185,000) | 12 (12) | **3.8 (4.1)** |
| Appends of 10,000 events, or 4 MB | Default | 315,000 (307,000) | 33 (33) | **10 (11)** |
| | 128 KiB | 299,000 (290,000) | 33 (34) | **9.9 (10)** |

The log is sequential, so the producer waits for whatever the other client has in flight, which is at least one append. The p99 omits the first 0.5 s, in which it was 59 (115) ms while the 256 requests connected.

## A billion request IDs

`quorlog-chaos run --peak --indexed-ids 1000000000 'index-*' 'leader-*'`, with a cold index and 66,667 segments. [Storage](../../docs/storage.md) extends this to 160 billion.

| Figure | Measured |
|---|---|
| p99, ms | 16.1, 15.6, 7.9 |
| The same, alternating, on an empty log | 15.7, 8.6, 8.0 |
| A voter's memory | 1.9 to 2.1 GB |
| Restart of one voter; of all five | 2.0 s; 3.4 s |
| Gaps in single runs, ms | Killed 82, host vanishes 298, SIGTERM 14, disk hangs 11, fsync stalls 7, paused permanently 1,162 |
| Gap of a 900 ms pause, ms | At most 947 in 34 pauses, and 971 in an earlier run |

After a pause, sequencing competes for threads with the reading of 63,000 waiting appends, so the first new commit can take [100 ms](../decisions/index-at-scale.md).
Except for the restarts and the last two single gaps, the sealed segments were in memory, and only the index and new segments on disk.

## Reads

`go test ./internal/testing/e2e -run '^$' -bench 'Read$' -benchtime 1x`. One reader replays from a follower whose page cache is cold. Rates are MB/s of events.

| Interface | JSON events | Random bytes |
|---|---|---|
| Go `Tail` | 1,356 (1,350) | 1,062 (1,037); 942 (880) in four runs on another machine |
| `GET /v1/tail` | 478 (405) | 517 (444) |
| Go `Read`, pages of 1,000 and of 100,000 (one run) | 429, 558 | 430, 521 |
| `GET /v1/events`, the same | 335, 549 | 364, 320 |
| `quorlog read`, raw and JSON Lines (one run) | 362, 229 | 450, 284 |

Reading one random event takes 0.6 to 1.6 ms, a leader read 1.1 to 1.5 ms, and the lookup of a request ID 0.8 to 1.2 ms, depending on the role and protocol.

## Lookup by key

```sh
go test ./internal/testing/e2e -run '^$' -bench KeyLookup -benchtime 200x -key-events 100000000 -key-cli "$PWD/bin/quorlog"
```

Three voters, a gateway and a follower with 4 threads share one machine with 32 CPUs and one disk. The log is filled with events of about 65 bytes, which keeps it at 1.2 GB; its index takes 5.9 bytes
for each event. One producer then sends 70,000 keyed appends a second of the standard size. The page cache starts empty, one lookup runs at a time, and every answer is verified.
A key has 1, 4, 8, 12, 20 or 50 events, spread over the whole log. The figures are medians of three runs, with the worst in parentheses.

| Route | 100 million events: p50, ms | p99, ms | 10 million events: p50, ms | p99, ms |
|---|---|---|---|---|
| Go client | 4.7 (5.1) | 14 (14) | 2.1 (2.9) | 8.6 (13) |
| HTTP to a follower | 6.9 (7.2) | 18 (28) | 4.7 (5.0) | 13 (15) |
| HTTP to a gateway | 9.3 (9.6) | 24 (25) | 7.4 (8.7) | 17 (21) |
| HTTP to a voter | 7.1 (7.5) | 25 (27) | 6.2 (7.5) | 25 (31) |
| `quorlog read --key`, with the start of its process (one run) | 29 | 43 | 30 | 56 |

The time grows with the number of batches that hold the key. In one run of 40 lookups at a follower, a key with 250 events took 36 ms (at most 53), and the first 1,000 events of a key with an eighth
of the log took 6 ms (at most 9). A new follower of an idle cluster copied the index of 106 million events in 4 s, and scanned none of them.

## Filtered readers

One follower on four CPUs of a 32-core AMD EPYC machine, with 5 voters and 2 gateways on the others. Events are JSON with a mean of 520 bytes, from 200 depots of uneven size.

```sh
taskset -c 4-31 go test ./internal/testing/e2e -run '^$' -bench 'FilteredTails|TopicReplay' -benchtime 1x
```

200 tails follow the log at 70,000 appends a second for 5 s. Lag counts from an event's timestamp, so it includes the commit. The target is a p99 of 50 ms. Each row is one run.

| Each tail's filter | Events delivered a second | Lag p50, ms | Lag p99, ms |
|---|---|---|---|
| One key | 1,400 | 12 | 23 |
| One depot's key prefix | 70,000 | 11 | 19 |
| The same over HTTP | 70,000 | 11 | 20 |
| One of 12 partitions of a topic that is 90% of the log | 1,046,000 | 11 | 22 |

Go clients replay that topic, 630,000 events, from the follower's files. The target is 3 times the speed with 4 workers. These are medians and ranges of three runs, in events a second.

| Each worker | 1 worker | 4 workers | Ratio |
|---|---|---|---|
| Parses each event's JSON | 203,000 (187,000 to 212,000) | 683,000 (661,000 to 725,000) | 3.4 |
| Only receives the events | 908,000 (902,000 to 1,038,000) | 1,141,000 (1,079,000 to 1,163,000) | 1.3, a miss: the follower's CPUs are the limit |

## Kafka

`go test ./internal/testing/e2e -run '^$' -bench Kafka -benchtime 1x`, with five voters, two followers of four threads and two gateways.
Cells have the median of three runs, and the worst in parentheses. Rows marked * ran once.

| Eight producers, 70,000 events a second | p99, ms |
|---|---|
| quorlog's Go client * | 4.9 |
| franz-go with `ProducerLinger(0)`, to `events` * | 14 |
| The same, to 12 partitions * | 9.1 |
| The same, with a request ID in each record | 15 (23) |
| franz-go with its default linger, to `events` * | 17 |

Those producers resend records that have request IDs and new timestamps at 28,000 (28,000) a second. One franz-go consumer replays `events` at 534 (485) MB/s.

A group replays 1.8 million records of a topic with 12 partitions and uneven keys at these rates. The target for the ratio is 3.

| Work for each record | 1 worker, records/s | 4 workers, records/s | Ratio |
|---|---|---|---|
| Decode it as JSON | 172,000 (166,000) | 692,000 (684,000) | 4.0 |
| Only compare it | 1,140,000 (1,100,000) | 1,670,000 (1,550,000) | **1.5** |

Workers that do almost nothing are limited by their followers, each of which decompresses the whole log.

## Topics and writers

Stored bytes for each append of the standard workload, in batches of 64: `go test ./internal/tools/loadgen -run '^$' -bench TopicsAndWriters`.

| Events | Neither | One token | 9,000 tokens | Three topics |
|---|---|---|---|---|
| JSON | 181.7 | 182.0 | 185.4 | 182.4 |
| Incompressible | 569.9 | 570.2 | 582.0 | 583.3 |

## Text and JSON

Writing [text or JSON](../../docs/api.md#text-json-and-base64) costs about as much as base64. Reading it takes 1.3 to 1.9 times as long, because the member escapes or validates each byte.
These are MB of event data a second, for one client of `quorlog dev --voters 1 --followers 1 --gateways 1` on a 32-core machine.
Reads replay 142 MB, and show the median and the worst of three runs. Uploads are single runs of about 45 MB.

| Interface | Event size | base64 | text | JSON |
|---|---|---|---|---|
| `curl` of `/v1/tail` | 473 bytes | 604, 432 | 356, 313 | 359, 224 |
| | 710 kB | 498, 421 | 397, 341 | 318, 297 |
| `quorlog read --encoding` | 473 bytes | 612, 542 | 391, 383 | 314, 260 |
| | 710 kB | 835, 807 | 597, 513 | 451, 403 |
| `curl` to `/v1/appends` | 473 bytes | 66 | 62 | 62 |
| | 710 kB | 214 | 150 | 210 |

`quorlog append` stores 300,000 lines of 473 bytes in 1.8 s. It takes 2.0 s with `--key-field` and `--request-id-field`, and 2.3 s from `quorlog read` with `--input-format jsonl` (single runs).
`go test ./internal/api/eventjson -run '^$' -bench .` times the conversions alone.

## Limits of tokens and owners of cursors

Five voters and a gateway on one 32-CPU AMD EPYC machine, with no other load. Ranges cover three runs.

| Operation | Without | With |
|---|---|---|
| Cursor save, one client | 3.2 to 3.4 ms without credentials | 3.9 to 4.8 ms with TLS and the owner's check |
| Cursor saves, 64 clients | 8,300 to 10,500 a second | 6,400 to 9,700 a second |
| Request ID lookup, one event | 0.5 to 0.6 ms without a limit | 0.5 to 0.7 ms with `--topics` |
| Request ID lookup, 10,000 events in 4 MB | 0.5 ms | 8.3 to 9.6 ms |

The lookups repeat one recent append, so its batch is cached. Checking an append's limits takes 75 ns (one run, on a loaded machine) and allocates nothing.

```sh
go test ./internal/testing/e2e -run NONE -bench 'CursorSave|FindRequest' -benchtime 400ms
go test ./internal/base/auth -run NONE -bench AuthorizeAppend
```

## Dashboard

Headless Chromium showed a gateway's dashboard on the same 32-core machine as the cluster, without TLS. `quorlog bench` applied the load.
A lookup is timed from the click until the page shows the result, polled every 20 ms.

| Case | Runs | Result |
|---|---|---|
| `GET /v1/replicas`, with 635 members at 70,000 appends a second | 2 | 30 KB; medians of 31 and 68 ms, at worst 265 ms |
| A lookup by offset, request ID or key at that load, in 3.4 million events | 2 of each | 57 to 83 ms |
| `GET /v1/replicas` with five voters and 10,000 cursors, without load | 1 | 3.5 MB; a median of 87 ms |
| A lookup by key that shows 20 events of 1 MB | 1 | 0.9 s |
| The rate shown for 1,000 appends a second while a follower is paused and resumed | 1 | 940 to 1,036 |
| The p99 shown for a leader that pauses for 900 ms | 2 | 939 ms |

The effect of an open dashboard on the p99 of appends was not measured. Each visible page opens up to 56 short connections a second between members.

## Small voters

Voters with 2 cores and 1 GiB (`quorlog dev --voter-cpus 2 --voter-memory 1GiB`) hold peak load without a failed append. The leader uses 1.5 cores and 484 MiB, and the others about 0.4 cores.
That leaves little reserve, and misses the target of a p99 of 25 ms: it was 94 (115) ms on one machine, and 20 to 50 ms in four runs on another.
After a pause of 900 ms, such a leader delays 92,000 appends by up to 1.6 s. With 8 cores it delays 66,000 by up to 1.0 s (one run each).
