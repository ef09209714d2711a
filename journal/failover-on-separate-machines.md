# Failover and catch-up on separate machines

Commit `7eef53c`. Three clusters of 635 members ran on separate AMD EPYC virtual machines, and each cell lists one run on each.
A cluster had five 8-core machines with one voter each, twenty 4-core machines for 600 gateways and 30 followers, and four 8-core
machines for `quorlog bench`, patched to give each follower one reader. Settings were the defaults, except for 8 GiB follower caches.

Round trips took at least 3 ms, through tunnels that use the machines' CPUs, and processor speeds can differ by a factor of two.
Gaps and latencies are the worst of the four generators. Every run's log was verified.

## Peak load was not held

No faults, 10 s. At 70,000/s the busiest gateway machines were 89 to 93% busy, and the busiest voters 53 to 62%.

| Offered | Acknowledged/s | p50, ms | p99, ms | Failed |
|---|---|---|---|---|
| 20,000 | 19,930, 19,897, 19,939 | 24, 23, 29 | 47, 45, 55 | 0 |
| 30,000 | 29,771, 29,875, 29,911 | 35, 35, 27 | 130, 78, 54 | 0 |
| 40,000 | 39,898, 39,810, 38,994 | 113, 66, 72 | 483, 252, 603 | 0 |
| 55,000 | 44,130, 51,232, 52,064 | 1,102, 445, 132 | 4,875, 2,466, 1,233 | 0 |
| 70,000 | 30,652, 45,449, 42,438 | 9,417, 2,014, 2,530 | timed out, 8,550, 8,501 | 48,693, 0, 0 |

Throughput falls under overload. Resends after the 2 s attempt timeout are the suspected cause. Another run at 40,000/s
overlapped the backlog of 70,000/s, and is omitted. The faults ran at 30,000/s, which leaves capacity to clear a backlog.

## Faults of the leader

No append failed. Bold figures miss their targets. With no fault the gaps were 25, 34 and 26 ms.

| Fault | Rise of the term | Gap, ms | Target, ms |
|---|---|---|---|
| fsync stalls for 900 ms, three times | 0 | **53, 63, 95** | 50 |
| Disk hangs | 1 | 30, 24, 74 | 100 |
| Paused for 900 ms, three times | 0 | 921, 918, 910 | 950 |
| Killed | 1 | 110, 130, 89 | 150 |
| Host vanishes (packets dropped, then SIGKILL) | 1 | 323, 321, 323 | 450 |
| All links drop | 1 | 310, 337, 322 | 450 |
| Paused permanently | 1 | 1,132, 1,124, 1,117 | 1,300 |
| Links drop for 900 ms, ten times (nine in the third run) | **2**, 1, **2** | 994, 931, 2,205 | |
| Can only send | 1 | 549, 701, 534 | 1,300 |
| Can only receive | 1 | 327, 316, 318 | 1,300 |
| Loses its link to one voter | 0 | 21, 24, 18 | |
| Loses its links to 30 gateways | 0 | 21, 29, 20 | |
| SIGTERM | 1 | 44, 42, 31 | 50 |
| Rolling restart | 2, 4, 4 | **370**, 45, **80** | 50 |

With 30 gateways cut off, the slowest appends took 1,442, 1,440 and 1,465 ms. With pauses they took 1,284, 2,121 and 1,483 ms, so
the second cluster did not clear its backlog within 1 s. The causes of the misses in fsync stalls and rolling restarts are not established.

## A second election when links flap

Voters replace a stalled connection through `TCP_USER_TIMEOUT`, which was 500 ms. It counts from the first retransmission, and the
leader's connections ended 0.71 to 1.37 s after the cut. Above 1.1 s the other voters suspect it.

With 250 ms as the only change, each of six runs had one election, with gaps of 921, 923, 907, 999, 904 and 915 ms. Five had no failed
append, and a slowest append of 3.7 to 5.3 s, against 2.0 and 3.9 s before. In the other, the first cluster fell to 15,295/s and
10,961 appends timed out. With the same leader and 500 ms it had fallen to 17,114/s, with a slowest append of 21 s.
Twelve scenarios passed three times each on one machine with the new value; their worst gap with flapping links was 1,419 ms.

The gap of 2,205 ms has a second cause, since fixed by repeating the resignation. The leader resigned while it had no connection, and delayed messages
made the others recognize it again. They then declined its own pre-vote for another 1.1 s.

## Catch-up and replay

The history was 15.0 GB of batches: 13.7 GB of events and 15.6 GB on disk, built at 157 to 226 MB/s. Each voter's link was capped at
144 MB/s, twice the leader's 72 MB/s. The live load takes 17 MB/s of it. There was no election, suspicion or failed append.

| Voter catch-up, stopped unfinished after 201 s | Runs | Target |
|---|---|---|
| Copied, GB | 4.5, 12.7, 7.9 | |
| Copy rate, MB/s | 22, 64, 39 | |
| Spare rate used | **4%, 37%, 17%** | 70% |
| From the leader | 0 | under 1% |
| p99, ms | 105, 171, 82 | |
| p99 over that of the first 15 s after startup | 1.02, 1.36, 0.78 | 1.5 |
| p99 over that of 15 s afterwards | **2.2**, 0.6, **1.6** | 1.5 |

The first cluster's voter fell further behind during its first minute. The suspected cause is the pacer, whose queueing target of 1.5 ms
may be below this network's jitter.

Thirty readers then replayed from offset 0 for 20 s, with the lagging voter stopped. They read 101, 109 and 106 MB/s in all.
p99 was 55, 259 and 46 ms, which is 1.2, 0.9 and 0.9 times its value before.

## Long gossip scenarios

Two runs each, with all 635 members on one 8-core machine at 2,000 appends/s, which kept it 60 to 80% busy.
All passed, with no election and no false death.

| Scenario | False suspicions | Gap, ms | Failed | Views complete, ms |
|---|---|---|---|---|
| `gossip-packet-loss`, 10 minutes | 0, 0 | 163, 155 | 0 | |
| `gossip-cpu-starvation`, 10 minutes | 0, 0 | 80, 71 | 0 | |
| `gossip-mass-join`, 10 minutes | 2, 1 | 1,038, 919 | 0 | 730, 982 |
| `gossip-partition`, 2 minutes | 1, 1 | 3,664, 3,701 | 0, 9 | 4,281, 3,341 |

Throughput fell to almost nothing for several seconds when the partition began and when it healed. The generator's own send delay
had a p99 of 3.6 and 2.0 s, which indicates that the machine had no idle CPU.

## Stalls and restarts at peak load, with relays

The setup of [relays.md](relays.md), at 70,000/s. A gap is the worst of twenty hosts, which is up to 60 ms even with no fault.

| Fault | Gap, ms | Target, ms |
|---|---|---|
| fsync stalls, during the stalls | 35, 43, 28 | 50 |
| Rolling restart | **59, 61** | 50 |
| Killed | 55 | 150 |

The stalls needed no change of their own. For transfers we tried three explanations, with a SIGTERM of the leader every 2 s:

- **Gossip and redials after the exit.** They raise the hosts from 50% to 72% busy for half a second, which is too little.
- **Announcing to 635 members in random order.** Members that send to a busy leader now ping every voter each second, and a new leader
  tells them 30 ms before the rest. The median host's gaps were 88, 37, 51 and 54 ms without that, and 63, 33, 22 and 46 ms with it.
  A first version pinged only once the route was lost. It gained nothing, because relays that learned of the loss late waited the 30 ms too.
- **First touches of memory.** `perf` showed a new leader spending 0.9 CPU-seconds clearing huge pages, with its sequencer blocked for up to
  99 ms. A voter now faults in 96 MiB ahead of its heap. The median gap fell from 79 ms (6 transfers) to 50 ms (9, the worst 114 ms).
