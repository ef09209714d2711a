# Relays, paced flushing and direct connections

## Problem

At peak load each of 600 gateways has one append every 8.5 ms, so the leader receives a packet for each append and sends one back.
Separate machines [held only 40,000/s](../measurements/failover-on-separate-machines.md). With 20 senders that each write every 2.5 ms, the floor is
8,000 packets a second each way.

## Method

Five 8-core voters, and twenty 4-core hosts with 30 gateways and one or two caching followers each, without TLS. Each host ran
`quorlog bench --member-host HOST --rate 3500 --producers 450`. A patch started the generators together, merged their samples, and
skipped the read-back in short runs. Each run had a new cluster.

The virtual machines' traffic crosses user-space tunnels, and their hosts took up to 1.4 cores from the leader. A bare commit path (batch,
replicate, sync and acknowledge on 4 connections, with no gateways or followers) ran between the trials. Its p99 was mostly 10 to 35 ms, and
twice over 100 ms. Differences below a factor of 1.5 therefore mean little.

## Designs

70,000/s of JSON events, 6 to 10 s, one figure for each run.

| Design | Packets/s into the leader | p50, ms | p99, ms |
|---|---|---|---|
| Direct | 80,000 | 57 | 397 |
| Direct, paced up to 4 ms | 67,000 | 54 | 534 |
| Direct, paced at 20 ms | 33,000, 35,000 | 23, 29 | 43, 66 |
| Direct, paced at a quarter of the latency (`--relay never`) | 50,000, 52,000 | 43, 46 | 286, 385 |
| A relay on each host, not paced | 62,000 | 15 | 46 |
| A relay on each host, paced at 1.5 ms | 18,000 | 16, 12 | 60, 60 |
| **A relay on each host, paced at a quarter of the latency** | 16,000, 14,000 | 12, 14 | 43, 40 |
| 24 relays, selected as if no gateways shared a host | 13,000 | 22, 21 | 77, 88 |

A relay alone saves few packets, because it forwards each append as it arrives. Pacing alone saves few until it costs 20 ms.
The last row is pessimistic: each relay's host also carried the packets of 29 other gateways. Six hundred real hosts were not tried.

| Other conditions, p50 and p99 in ms | Direct | Relays |
|---|---|---|
| Separate machines, 8,000/s | 6.6, 18 | 6.5, 18 |
| Separate machines, 20,000/s | 10.4, 21 | 8.5, 22 |
| One machine at peak load, p99 before a scenario's first fault | 7 to 19 | 20 to 131 |

So the leader counts only reads from other hosts, and asks for relays from 12,000 a second.

## Result

[Later runs](../measurements/failover-on-separate-machines.md), with a feed tree that knows hosts, supersede these figures.
30 s runs with default settings and no failed append. The first three, and the last with a cap, read the whole log back.

| | p50, ms | p99, ms | Target |
|---|---|---|---|
| No cap | 18, 18, 12 | 37, 44, 35 | 1.7 times the bare path's 15 ms: missed |
| No cap, a later run that was not read back | 13 | 32 | 1.7 times the bare path's 17 ms: missed |
| Voters capped at 1 Gbit/s | 12, 14, 15 | 36, 39, 35 | 25 ms: missed |

The leader's own commit latency has a p99 of 9 ms. The rest is the path to it, and the gateways' hosts, which are half busy. Hosts whose
followers feed ten others were usually the slowest. Random bytes, which do not compress, overload those hosts:
p99 was 115 and 130 ms, and followers lagged by seconds. A fan-out of 2 instead of 5 gave 57 ms in one run.

## Failures

A relay keeps the copies that it was given across a leader change, so that 20 members resend and not 600. Every later copy goes directly.
A refusal is final only when the relay has answered its copy too, which is the rule that connections already had.

| `quorlog-chaos run --peak` | Longest gap for the relay's users, ms |
|---|---|
| `relay-killed` | 24, 32 |
| `relay-pauses` | 53, 59 |

A relay cannot announce a leader, confirm a commit or [forge a receipt](relay-receipts.md).

## Wrong guesses

- BBR's pacing looked like a cause of the tail. Reno changed nothing.
- One thread for each gateway saved a quarter of a core on each host, but its effect on p99 was within the noise. So were three threads
  for each voter and `GOGC=400`.
- Ending the leader's 50 ms load interval after 1,000 reads was meant to remove the slow first second of a sudden peak. Its p99 is still 50 to 70 ms.
