# Latency, failover and catch-up on separate machines

At peak load every fault of the leader meets its target. Catch-up meets its rate, and its p99 in two runs of three. The steady p99 misses
1.7 times the bare commit path, and followers lag far too much when events do not compress. Bold figures miss their targets.

In [a repetition](#a-repetition-on-17-machines) with later code on other machines, one kill of the leader and the rate of all three catch-ups missed their targets.

## Method

Commit `d868519`, with TLS and default settings except for 8 GiB follower caches. Five 8-core AMD EPYC virtual machines had one voter each.
Twenty more had 30 gateways and one or two followers each, and ran

    quorlog bench --credentials ADMIN_DIR --servers VOTERS --member-host HOST --rate 3500 --producers 450 --duration 30s

A patch that is not in the repository started the generators together and exported their samples, with clocks corrected to about 2 ms.
Percentiles cover all appends, and a gap is a time in which no host got an acknowledgement. Each generator verified the whole run: one
from the voters, the others from their own followers, and all twenty digests were equal. In the three tables of results no append failed.

Each run had new processes on the same machines. Round trips took 2 to 3 ms, through tunnels that use the machines' CPUs. The
hypervisors took up to 2.5 cores from a machine, and the latency follows what they take from the leader: p99 was 22 ms at 0.03 cores and 36 ms at 1.1.

## Steady peak load

| | p50, ms | p99, ms | p99 without the first second | Follower lag p99 (target 20), ms |
|---|---|---|---|---|
| Bare commit path, 4 connections, no TLS | 7, 6, 8 | | 13, 12, 17 | |
| JSON (target 1.7 times that, about 22) | 12, 11, 14, 13 | **25, 25, 31, 33** | 24, 22, 28, 30 | **25**, 15, 20, 16 |
| JSON, voters at 1 Gbit/s (target 25) | 13, 11, 12 | **25.5, 30.5**, 25.0 | 23, 26, 24 | 15, 15, 16 |
| Random bytes | 15, 12, 19 | **35, 34, 47** | 31, 26, 38 | **1,477, 387, 364** |

The bare runs came just before the fourth JSON run. Six others alternated with the first runs, and had a p99 of 28 ms once and of 144 to 466 ms,
with TCP retransmissions, five times. Those five began right after the previous run's data was deleted, and we do not use them.

An instrumented run with links at 864 Mbit/s shows where the time goes. Each row but the first contains those below it, except that the flush precedes the leader.

| Span | p50, ms | p99, ms |
|---|---|---|
| The generator's lateness | 0.1 | 1.2 |
| From a gateway to its reply | 11.7 | 20.4 |
| From a relay to its reply | 11.0 | 19.2 |
| Waiting for the paced flush | 1.5 | 3.8 |
| In the leader, with replication | 5.8 | 10.8 |
| A voter's write and sync | 0.5 | 1.6 |

Two round trips through the leader's tunnel are most of it. The step from no load to 70,000/s also delays about 150 ms of appends, until relays are in use.

With random bytes a feed is 40 MB/s, and a few connections fell behind for seconds, different ones from run to run. [Later runs](latency-on-separate-machines.md)
traced that to the tunnels.

### Page faults, again

Latency spiked on all hosts in the first 2 s and near 5 and 9 s, run after run. The first two match a log of slow page faults, and the third the heap's last growth.
Each new huge page took 9 ms, and the Raft step stalled for up to 26 ms although another thread took the faults. A voter that does not listen on loopback now makes
768 MiB resident at start-up. In one pair of 12 s runs, the leader's p99 fell from 14.3 to 10.8 ms, and the whole p99 from 25.5 to 21.7 ms. The cost is that memory on an idle voter.

### No clear gain

Single runs of 4 to 20 s. Each p99 omits the first second, and is beside that of the nearest unchanged run.

| Change | p99, ms | Unchanged |
|---|---|---|
| Fewer threads for gateways, followers and generators, and a twentieth of the generators' status requests | 41 | 38 |
| Flushes at half of the latency, and 3 batches in flight | 32 | 28 |
| 8 batches in flight | 23 | 22 |
| Reno instead of BBR | 30 | 28 |
| `GOGC=400` on gateways | 26 | 24 |

Connecting to the relay before the leader is busy left 11,000 appends of the first second above 25 ms in two runs, against 5,500 to 22,000 in four without it.

## Faults of the leader at peak load

Each of three runs had all faults, in this order.

| Fault | Rise of the term | Gap, ms | Target, ms |
|---|---|---|---|
| fsync stalls for 900 ms, three times | 0 | 10, 16, 9 | 50 |
| Paused for 900 ms, three times | 0 | 916, 918, 924 | 950 |
| Loses its link to one voter | 0 | 11, 15, 11 | |
| Loses its links to 30 gateways | 0 | 8, 15, 10 | |
| Disk hangs | 1 | 19, 17, 17 | 100 |
| Killed | 1 | 58, 84, 82 | 150 |
| SIGTERM | 1 | 18, 21, 20 | 50 |
| Paused permanently | 1 | 1,125, 1,106, 1,122 | 1,300 |
| Host vanishes (packets dropped, then SIGKILL) | 1 | 322, 308, 303 | 450 |
| All links drop | 1 | 325, 296, 302 | 450 |
| Rolling restart | 1, 3, 1 | 13, 20, 22 | 50 |
| Links drop for 900 ms, ten times | 1 | 307, 301, 307 | |
| Can only send | 1 | 1,198, 1,196, 1,203 | 1,300 |
| Can only receive | 1 | 1,129, 1,145, 1,131 | 1,300 |

A pause's backlog was gone within 0.5 s. The slowest append of the 30 gateways took 499 ms.

The rolling restart's earlier miss, 59 and 61 ms, was the worst of twenty 4-core hosts. Over all hosts its gap was 25 ms before any change here.

A leader that could only send first gave 1,340 ms. The earlier link failures had raised the allowance to 1.1 s, and heartbeats kept arriving
for about 225 ms, TCP's first retransmission timeout. A heartbeat now says whether the leader hears a majority, and a raised allowance counts from the last that did.

## Catch-up and replay at peak load

The history had 93 million JSON events: 48.8 GB of events, 17.0 GB of batches, and 19.0 GB on disk with the index. With the live load that nearly fills
the 25.5 GB that were free. Each voter's link was capped at 108 MB/s, twice the leader's traffic, and the live load takes 12.7 MB/s of it.
The lagging voter started with an empty disk. There was no election and no suspicion.

| | Runs | Target |
|---|---|---|
| Catch-up: seconds | 226, 208, 227 | |
| Copy rate, MB/s | 89, 95, 88 | |
| Share of the spare link | 80%, 87%, 79% | 70% |
| From the leader | 0 | under 1% |
| p99 in the 4 s before, ms | 27, 28, 21 | |
| p99 during and after it, ms | 42 and 58, 28 and 25, 27 and 20 | |
| During over before | **1.56**, 0.98, 1.27 | 1.5 |
| Replay by 30 readers for 20 s: MB/s of batches | 50, 158, 68 | |
| p99 over that of the 10 s before | 1.30, 0.91, 1.17 | 1.5 |

In the first catch-up the p99 doubled after two minutes, and stayed there after the copy had ended; we do not know why. The baseline is short because the other two runs
began with 10 s of retransmissions, again after a deletion. Against all 13 s the ratios are 1.52, 0.20 and 0.17.

A source used to read each reply from disk while it held its window. Reading first raised the rate from 78 to 86 MB/s, in single runs of about 25 s.

## A repetition on 17 machines

Commit `409fb69`, with the same method but twelve hosts beside the five voters. Each had 50 gateways and two or three followers, and ran the generator with
`--rate 5834 --producers 750`. Only the generators were patched. No append failed, and each run was verified. The [reconnect storm](../decisions/tls-storm.md#on-separate-machines) and the
[steady p99](latency-on-separate-machines.md#control-windows-on-17-machines) have their own entries.

| Fault of the leader | Rise of the term | Gap, ms | Target, ms |
|---|---|---|---|
| fsync stalls for 900 ms, three times | 0 | 6, 15, 7 | 50 |
| Paused for 900 ms, three times | 0 | 913, 914, 907 | 950 |
| Loses its link to one voter | 0 | 7, 8, under 5 | |
| Loses its links to 50 gateways | 0 | under 5, 12, 5 | |
| Disk hangs | 1 | 18, 19, 11 | 100 |
| Killed | 1 | **171**, 69, 51 | 150 |
| SIGTERM | 1 | 11, 14, 16 | 50 |
| Paused permanently | 1 | 1,102, 1,105, 1,115 | 1,300 |
| Host vanishes | 1 | 303, 289, 309 | 450 |
| All links drop | 1 | 305, 272, 306 | 450 |
| Rolling restart | 2, 1, 2 | 28, 18, 26 | 50 |
| Links drop for 900 ms, ten times | 1 | 300, 291, 311 | |
| Can only send | 1 | 1,219, 1,217, 1,213 | 1,300 |
| Can only receive | 1 | 1,117, 1,116, 1,114 | 1,300 |

In the kill that missed, the first voter reported a refused connection 146 ms after the signal, against 35 ms in the next run. The election then took 21 ms. We did not
record how long the process took to exit. The second kill measured 34 ms, because one generator recorded acknowledgements until 39 ms after the signal; 69 is the shortest gap of the other hosts.

A pause's backlog was gone within about 0.6 s. The slowest append of the 50 gateways took 540 ms. Single hosts had gaps of up to 64 ms for SIGTERM, 101 ms for the rolling restart,
and 1,339 ms for a leader that could only receive.

The history was smaller, for lack of time: 22 million events, which are 11.5 GB of events, 4.0 GB of batches and 4.5 GB on disk. The voters' links were capped at 112 MB/s. There was no election.

| | Runs | Target |
|---|---|---|
| Catch-up: seconds | 71, 67, 63 | |
| Copy rate, MB/s | 73, 77, 82 | |
| Share of the spare link | **61%, 65%, 69%** | 70% |
| From the leader | 0 | under 1% |
| p99 in the 12 s before, ms | 31, 20, 37 | |
| p99 during and after it, ms | 28 and 26, 46 and 52, 31 and 27 | |
| During over before | 0.90, **2.32**, 0.84 | 1.5 |
| Replay by 30 readers for 20 s: MB/s of batches | 146, 206, 148 | |
| p99 over that of the 10 s before | 0.92, 1.06, 1.04 | 1.5 |

- The copy is about 15% slower than before. The code, the machines and the history's size all differ, and we did not run the old code here, so the cause is unproven.
  A model later showed that [one slow source](../decisions/history-pacing.md#the-slowest-source-set-the-rate) suffices, and that is fixed.
- The 2.32 comes from one gateways' host, from which its hypervisor took up to 3.1 cores, and which stayed slow after the copy. The other eleven had a ratio of 1.20.
- Through a defect in the script, the first catch-up began without the voter's state file, so it included the recovery of an empty disk. One host's samples and verification from that run are lost.
  A fourth run was stopped in its first seconds, before any copy, to repair the script.
- The replays and the first catch-up had no suspicion. The script failed to count suspicions in the other two catch-ups.

## The first attempt

Commit `7eef53c` had no relays, and the gateways' hosts had 4 cores. It held 30,000/s with a p99 of 54 to 130 ms, and 40,000/s with 252 to 603 ms.
Offered 70,000/s, it acknowledged 30,652 to 45,449/s, which led to [relays](../decisions/relays.md). A catch-up used 4% to 37% of the spare link, because
[the pacer](../decisions/history-pacing.md) took jitter for a queue.

## A second election when links flap

These runs were at 30,000/s, before relays.
Voters replace a stalled connection through `TCP_USER_TIMEOUT`, which was 500 ms. It counts from the first retransmission, and the
leader's connections ended 0.71 to 1.37 s after the cut. Above 1.1 s the other voters suspect it.

With 250 ms as the only change, each of six runs had one election, with gaps of 921, 923, 907, 999, 904 and 915 ms. Five had no failed
append, and a slowest append of 3.7 to 5.3 s, against 2.0 and 3.9 s before. In the other, the first cluster fell to 15,295/s and
10,961 appends timed out. With the same leader and 500 ms it had fallen to 17,114/s, with a slowest append of 21 s.
Twelve scenarios passed three times each on one machine with the new value; their worst gap with flapping links was 1,419 ms.

The gap of 2,205 ms has a second cause, since fixed by repeating the resignation. The leader resigned while it had no connection, and delayed messages
made the others recognize it again. They then declined its own pre-vote for another 1.1 s.

## Transfers at peak load

On the 4-core hosts of [relays.md](../decisions/relays.md) we tried three explanations for long gaps, with a SIGTERM of the leader every 2 s:

- **Gossip and redials after the exit.** They raise the hosts from 50% to 72% busy for half a second, which is too little.
- **Announcing to 635 members in random order.** Members that send to a busy leader now ping every voter each second, and a new leader
  tells them 30 ms before the rest. The median host's gaps were 88, 37, 51 and 54 ms without that, and 63, 33, 22 and 46 ms with it.
  A first version pinged only once the route was lost. It gained nothing, because relays that learned of the loss late waited the 30 ms too.
- **First touches of memory.** `perf` showed a new leader spending 0.9 CPU-seconds clearing huge pages, with its sequencer blocked for up to
  99 ms. A voter now faults in 96 MiB ahead of its heap. The median gap fell from 79 ms (6 transfers) to 50 ms (9, the worst 114 ms).

## Long gossip scenarios

Two runs each at `7eef53c`, with all 635 members on one 8-core machine at 2,000 appends/s, which kept it 60 to 80% busy.
All passed, with no election and no false death.

| Scenario | False suspicions | Gap, ms | Failed | Views complete, ms |
|---|---|---|---|---|
| `gossip-packet-loss`, 10 minutes | 0, 0 | 163, 155 | 0 | |
| `gossip-cpu-starvation`, 10 minutes | 0, 0 | 80, 71 | 0 | |
| `gossip-mass-join`, 10 minutes | 2, 1 | 1,038, 919 | 0 | 730, 982 |
| `gossip-partition`, 2 minutes | 1, 1 | 3,664, 3,701 | 0, 9 | 4,281, 3,341 |

Throughput fell to almost nothing for several seconds when the partition began and when it healed. The generator's own send delay
had a p99 of 3.6 and 2.0 s, which indicates that the machine had no idle CPU.
