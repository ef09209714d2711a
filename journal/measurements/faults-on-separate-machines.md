# What Go clients wait under faults on separate machines

The latest figures are in [docs/performance.md](../measurements/released-versions.md#what-producers-wait). Every run had the expected number of leader changes. Several waits miss their targets, and noise decides many of them.

## Method

Each run restarts all members up to eight times, so that a hold-down does not reach the next fault. A script on each machine injects faults at agreed times, with signals, nftables and a token bucket.
The tunnels add the delays. A follower's lag is the time from an event's timestamp to its arrival at a reader on the same host. Later runs used `scripts/run-fault-host`.

| Run | Code | Cores of a gateways' host | Largest share of a machine's CPU time that was withheld |
|---|---|---|---|
| 1 | 171e46e | 4 | 42% |
| 2 | a91f56c, with "Trace the phases of a client's move" and "Dial several alternatives at once after two silent hosts" | 8 | 66% |
| 3 | 2785da9, with the second of those and "Report an expired connect as a timeout again" | 8 | 62% |

The runs differ in their code, so they are not three repetitions. Ratios below 1 and negative added waits come from noisy control windows.
The late leader of run 2 was replaced after 1.9 s, as in run 1; its ratio of 6.2 was not traced. Of that run's 40,352 delayed appends with `--replace-paused-leader`, 5,600 belong to the pause, and most others to a stall 2 s later.

The three runs had 25 machines. Without a fault, p99 was 28 to 202 ms and the worst wait 63 to 660 ms.

| Fault | Figure | Target | Runs |
|---|---|---|---|
| A gateway is paused | Wait, ms | +200 | +61, +192, -145 |
| Its host is paused | Wait, ms | +200 | **+298**, **+626**, +161 |
| Its host vanishes | Wait, ms | +200 | +195, **+391**, **+201** |
| Its host sends 300 ms late | Last wait of 300 ms, in seconds from the onset | 2 | none, 1.6, 0.7 |
| The leader sends 50 ms late; one transfer | p99 from 3 s, relative to before | 1.5 | 0.39, **6.2** |
| It loses 3% of its packets; one transfer | The same | 1.5 | 0.42, 0.77 |
| It runs half the time; one transfer | The same | 1.5 | 1.30, 1.09 |
| Its link carries 292 Mbit/s; one transfer, and none in the second run | The same | 1.5 | 0.55, 0.92 |
| The leader is killed | Wait, ms | +100 | +48, +45 |
| Its host vanishes | Wait, ms | +250 | +161, +98 |
| It is paused for 900 ms; no election | Wait, ms | +900 | **+999**, +897, **+987** |
| | Appends over 100 ms | 70,000 | **83,753**, **75,297**, **82,040** |
| The same with `--replace-paused-leader`; one election | Wait, ms; appends over 100 ms | | +198, +82; 4,530, 40,352 |
| The same machine keeps pausing; one transfer after the second pause | Wait in two later pauses, ms | +0 | **+26**, **+179** |
| The next leader runs half the time too | Further leader changes in 10 s | 0 | 0, 0 |
| All voters send 50 ms late | Leader changes | 0 | 0, 0, 0 |
| | Failed appends | 0 | 0, **1,391**, 0 |
| Other producers offer 1,000,000 appends a second for 10 s | Leader changes | 0 | 0, 0 |
| | Failed appends of the Go clients | 0 | **21,143**, **1,236** |
| The leader and a third of the hosts vanish | Wait, ms | +600 | **+2,381**, **+1,057**, **+807** |
| A follower is paused | Other followers' lag, ms | +200 | +100, +151, +78 |
| It is killed | The same | +200 | +103, **+455**, +137 |
| Its host sends 300 ms late | The same | +200 | +155, +158, **+409** |
| Its host is paused | The same | +200 | **+485**, **+246**, **+329** |
| Its host vanishes | The same | +200 | **+351**, +106, +127 |
| Any of these five | Worst lag of its Go reader, ms | 500 | 255, 216, 313 |
| 540 of 600 gateways are killed | Seconds until every survivor lists all as dead | 5 | 4.1, 4.1 |

## A lost zone

The election ends about 150 ms after the fault. We had guessed that 4 cores suffice for 40 gateways. Those hosts were 50 to 80% busy before the fault, and with half as much load again p99 stayed at 481 ms.

On 8 cores we traced the moves of about 3,200 clients. Cells have the median, the 99th percentile and the maximum, in ms.

| Design | Until the comparison starts | Until another gateway is connected | Until its history is verified | Most dials | Worst wait |
|---|---|---|---|---|---|
| One dial at a time | 137, 322, 760 | 45, 550, 896 | 17, 166, 380 | 13 | 1,234 |
| The same | 130, 202, 722 | 47, 206, 449 | 18, 127, 254 | 11 | 804 |
| From the second timeout on, each starts two dials, up to four at once | 132, 286, 544 | 45, 211, 331 | 18, 138, 388 | 14 | 1,149 |

The median client moves in about 215 ms. The tail has two causes.

1. **Silent candidates in a row.** Each costs about 38 ms, and among 3,000 clients one meets ten. The second design shortens that. Widening from the first timeout on would add handshakes for 29% of the clients instead of 8%.
2. **A second stall, 0.6 to 1 s after the fault**, in all four runs on 8 cores. It delays up to 40% of the appends. In the two worst moves of the second row, the verification failed during it, and the client started again.
   The surviving members give up their connections to the old leader just before it. We did not prove that this is its cause.

So the second design shortens the longest connect, and shows no gain in the worst wait. Appends of the fault's first 200 ms waited at most 486 and 473 ms with it, against 1,234 and 611.

Our guess about the second stall was wrong. It was the census of gossip, in which every survivor pinged every member: 80,000 datagrams a second on each host.

| Census, on 21 machines | Added wait, ms |
|---|---|
| Every survivor pings every member | 645, 1,704, 1,762 |
| Each pair pings once | 1,518 |
| None, which lists the dead too late | 382 |
| A few ping every member and share the result (8d20f9d) | 539, 608 |

## A pause of 900 ms

The worst append waits 1.1 to 1.2 s, and appends that arrive up to 1.1 s after the onset wait over 100 ms. The faster sequencer of runs 2 and 3 changed that little.
The target needs a backlog that drains at [350,000 a second](../decisions/slow-relays.md#the-backlog-of-a-pause), and the runs imply 190,000 to 260,000. We did not profile what limits it here.

## Failed appends

With all voters 50 ms late, run 2 fell to between a tenth and two thirds of its load for 9 s, and 1,391 appends reached their timeout of 10 s. Their errors name overload.
Runs 1 and 3 held the load at a p99 of 340 and 441 ms. That is close to the 500 ms at which gateways refuse, so we suspect that one stall starts refusals which retries then sustain. 
The fall was in TCP: these kernels use BBR, whose window stays small until its minimum round trip expires after 10 s. At 05595b4, two runs with BBR held 60 to 70% of the load for 5 to 11 s.
Three with CUBIC held all of it, with worst waits of 801, 1,390 and 407 ms.

One run at 4211de6 had quiet machines, with a p99 of 23 ms. A paused host added 208 ms and a vanished one 197. The worst wait was 122 ms for a killed leader, and 1,032 ms for a pause, which delayed 78,739 appends.

## The comparison with v0.1.0

Both versions ran their own `quorlog-chaos`, the newer at 06dfbc6. Its scenarios add Go clients, so the loads are not identical.

- **`leader-links-flap` had gaps of 1,638 to 1,667 ms, against 943 to 953.** 12dc839 had wrapped the error of an expired connect with `fmt.Errorf`, which `os.IsTimeout` does not unwrap.
  Members therefore stopped their quick redials, and waited for TCP's next SYN. The scenario has no target for its gap, so it passed. With the fix one run had 990 ms, and a test checks the error.
- **Idle, 635 members used 0.78, 0.98 and 1.13 cores, against 0.69, 0.64 and 0.80.** Three quarters of the difference is in the gateways, which now echo a probe every 2 s. It was not profiled or reduced.
- `gateway-killed` had gaps of 64 to 67 ms against 32 to 44, and p99 ratios of 2.6 to 3.1 against 2.0 to 2.5, at 500 appends a second. No Go client moves in that scenario, and the generator's own connections also had 55 ms on 8 cores.
  On 32 cores the gap was 20 ms, and the worst latency came 0.3 s after a kill, when 635 processes learn of the death. We suspect the CPU time of that gossip, and did not profile it. Each figure is one run.
- Catch-ups and replays had p99 ratios of 0.9 to 2.6, against 0.8 to 6.2. Packet loss, starvation and a mass join caused no false death and no election in two runs of 30 s.
- A silence just after a pause took 10.5 s to be listed [before the census too](../decisions/gossip-starvation.md#costs-and-limits), and its window has shrunk from 1.5 s to 0.3 s.

## An hour without a fault

At 171e46e, 5 voters, 20 followers and 400 gateways shared two machines of 4 cores. On each, six processes alternated between spinning for up to 3 s and sleeping for up to 6 s, and the load average was 22.
The clients' machine delayed and dropped only what it sent. In 61 minutes there were 7,320,737 appends, 192 hedges, 186 moves and 15,379 dials. p99 was 348 ms, and the worst wait 1,561 ms.

## Zones, the storm and 2,000 members

On one machine the gateways use 15 of their 16 CPUs before any fault, so further work becomes a backlog there. The question for separate machines: do the loss of a zone, the storm
and 2,000 members meet their targets when hosts have spare CPU time, and when the two ends of a handshake do not share a host?
And what do a killed and a paused leader add there? The host of the single machine withheld too much CPU time to resolve them.

`scripts/run-fault-host` ran on 21 machines of 8 cores, with TLS and 9,000 Go clients on four of them. In most trials some host lost 30 to 60% of its CPU time, and p99 was 120 to 290 ms without a fault.
**These machines were too noisy to confirm a target of 100 ms.** The build has pacing, the reading of a backlog in turns and the cheaper full probe, except where a row says "before".
The generators verified every trial in the table. Only one had a false death.

| Fault | Worst wait before it, ms | Worst wait, ms | Worst wait of each producers' host in the first second, ms | Failed appends |
|---|---|---|---|---|
| The leader's zone vanishes | 701 | 1,386 | 563, 1,386, 595, 578 | 0 |
| | 1,889 | 2,784 | 1,399, 2,784, 1,166, 1,311 | 0 |
| | 778 | 1,498 | 817, 1,033, 927, 1,498 | 0 |
| The same, before | 381 | 1,156 | 992, 998, 932, 1,156 | 0 |
| The zone returns, 8 s later | 361 | 479 | | 0 |
| The leader is paused for 900 ms | 330 | 1,405 | 1,208, 1,405, 1,343, 1,363 | 0 |
| It is killed | 373 | 423 | 374, 419, 406, 423 | 0 |
| The zone vanishes, of 2,000 members at 140,000 a second | 7,106 | 9,945 | | 721 |
| The same at 70,000 a second; **24 false deaths** | 354 | 9,869 | | 0 |

- A lost zone added 685, 895 and 720 ms, against 775 before. The election ended 190 to 260 ms after the fault. The p99 was 170 ms from 5 s on and 220 ms during the return, against 185 before the fault.
  The record does not separate the clients whose gateway survived.
- With 2,000 members, the gateways' hosts were busy on 5 to 6 cores before the fault at 140,000 a second, and on 4 at half of that. The survivors then had almost no idle time until the load ended.
  So these trials show an overload, and do not answer whether larger hosts meet the target. We did not profile them. An earlier trial at 140,000 ended before its verification, with waits of 9.7 s and no false death.
- [The storm](../decisions/mass-reconnects.md#pacing-as-merged) first came from the producers' four hosts. With and without pacing, thousands of the peak load's appends failed, and TCP connects timed out while the gateways' hosts had idle cores.
  We suspect those hosts' tunnels, which then carried 52,000 appends a second each. The later trials ran the storm on the gateways' hosts, as [earlier ones](../decisions/tls-storm.md#on-separate-machines) had, so the question about separate ends stays open.
