# The reconnect storm with TLS

`quorlog-chaos run --peak --secure reconnect-storm` failed: 46,300 appends timed out. Except in the last section, every figure is from a single run on 32 virtual CPUs,
which hold all members and generators. Their speed varied between runs. Profiles are `perf record -a -g` over the storm's first 6 s.

## Cause

The machine has too little CPU time. At 62 µs an append, 210,000 a second already fill the gateways' 13 CPUs without TLS. Handshakes then took 25% of
the gateways' samples and 53% of the storm generators'. Three things turned that backlog into failures:

- **The leader's page faults.** A backlog grows its heap, and the first touch of huge pages was 26% to 47% of the voters' samples. One run *without* TLS
  acknowledged almost nothing for 3 s. See [huge-page-faults.md](../measurements/huge-page-faults.md).
- **The generators' threads.** Dials kept 72 threads runnable, also on the voters' CPUs, where a thread then waited three times as long as it ran.
  The leader reported an overload, and each refusal added a retry.
- **A defect in the generator.** The appends of all producers that had yet to connect went through the first connection, and so to one gateway.

Members cache verified tokens, and the native port never used Go's hybrid key exchange, so neither was a cost.

## The handshake

| Change | Share of a handshake's samples |
|---|---|
| P-256 instead of X25519, for which Go's key generation has no precomputed table | The key exchange falls from 39% to 22% at a gateway |
| A client caches the chains that it has verified | From 15% to 0 at the client |
| The accepting side on its own goroutine, with raw system calls | No gain: the runtime's monitor thread stayed at 10% of the gateways' samples, and stack growth at 3%. "Remove the handshake's own goroutine and raw system calls" deleted it; see "A wrong removal". |
| Session resumption | Not built. Go repeats the key exchange, so a gateway would save only its signature (18%), and pay for a ticket. A session would also outlive its certificate. |

The cache mostly helps a process with many connections, such as the generator. In the generator every handshake is still a full one for the gateway.

## Runs

| Cumulative change | Failed appends | Backlog, s (target 5) | All connected, s |
|---|---|---|---|
| P-256, and appends spread over the connected producers | over 13,000 | | |
| Four threads in each generator; a resident heap on voters; `SCHED_BATCH` on gateways, in this run | 20,715 | 8.4 | 12.5 |
| Only the leader decides that it is overloaded (on another machine, with its memory touched beforehand) | 0 | 3.1 | 11.1 |
| **The chain cache** (on the first machine, while profiled) | 5 | 4.1 | 11.5 |

| Rejected, each against one of the last two rows | | | |
|---|---|---|---|
| Twelve threads in each generator | 20,060 | 6.9 | 9.9 |
| Voters at nice -10, gateways with `SCHED_BATCH` | 0 | 3.8 | 10.8 |
| 10, 4 and 13 CPUs for voters, followers and gateways, with `SCHED_BATCH` | 0 | 4.2 | 10.9 |
| Generators kept off the gateways' CPUs | 53 | 4.1 | 11.7 |
| Each generator on its own three or four of the other CPUs | 0 | 4.5 | 8.5 |

**The scenario has no slack on one machine.** The generators still send 2 to 6 s late, which is most of the latency, and their last connections open
after the storm's 10 s. A fifth of the voters' CPU time stays idle while threads wait on other CPUs, even when each generator has its own CPUs. We have
not found why the kernel leaves it so.

## A wrong removal

These runs also had later changes to overload control and relays, whose effect we have not separated. With those, a storm without TLS passed with a backlog of 120 ms.

| The handshake's own goroutine and raw system calls | Cores withheld by the host | Failed appends | Backlog, s | Refused, and unanswered attempts |
|---|---|---|---|---|
| Removed | 0.4 | 31,249 | 9.6 | 557,000; 200,000 |
| Restored, but a second cluster ran on the machine by mistake | 0.2 | 237,471 | 8.5 | 890,000; 4,000 |
| **Restored** | about 0.1 | 0 | 3.6 | 115,000; 62 |

In the first, replies took over 2.5 s, so producers reconnected, and those handshakes kept the gateways saturated. No run with that change had this
feedback, so "Restore the handshake's own goroutine and raw system calls" brings it back. One run is weak evidence.

## The thread limit was an easier workload

Four threads in each generator slowed the clients' dials until the last connections opened after the storm, and the scenario failed without that limit.
It changed the test and not the product, so it is removed again. The passing runs above had it. Spreading the appends evenly stays, because that corrects the load.

## On separate machines

**With default settings the backlog misses its target in all three runs.** With `--threads 1` on the gateways, as local clusters have, it meets it in all three.
No run had an election, a suspicion, a failed append, or a refused or unanswered attempt, and every generator verified its appends.

Commit `409fb69` ran on [17 machines](../measurements/failover-on-separate-machines.md#a-repetition-on-17-machines): each voter alone, and 50 gateways on each of twelve 8-core hosts.
On top of peak load, each host ran

    quorlog bench --credentials ADMIN_DIR --servers VOTERS --member-host HOST --connect-under-load --rate 11667 --producers 7584 --readers 0 --duration 10s

That makes 100,008 connections and 210,000 appends/s. Both ends of a handshake still share a host, though not with a voter. Producers on other hosts were not tried.
Unlike the scenario's, the peak load was not the mixed workload, and the storm's generators read the log back only after it had ended.

| | Defaults | Gateways with `--threads 1` | Defaults, storm generators at nice -10 |
|---|---|---|---|
| Backlog, s (target 5) | **6.7, 5.3, 5.9** | 3.2, 3.2, 4.9 | 1.6 |
| Hosts whose storm drained within 1 s, of 12 | 6, 8, 8 | 10, 10, 10 | 12 |
| All connected, s | 6.6, 4.9, 5.0 | 3.5, 4.4, 4.7 | 3.5 |
| The storm's p99 on the worst host, s | 7.71, 6.62, 6.61 | 4.57, 4.65, 5.80 | 2.46 |
| The p99 of that generator's own send delay, s | 7.56, 6.53, 6.52 | 4.50, 4.56, 5.71 | 2.32 |
| The peak load's p99 during the storm, ms | 445, 794, 501 | 212, 286, 292 | 1,599 |
| Follower lag p99 during the storm, s | 4.2, 2.2, 2.8 | 0.4, 1.0, 1.6 | 2.4 |
| Busy cores on a gateways' host, mean | 7.0, 6.8, 6.9 | 6.3, 6.0, 6.0 | 6.8 |
| Busy cores on the leader's host | 4.6, 4.3, 4.5 | 4.5, 4.2, 4.6 | 5.0 |

The limit is the CPU time of the gateways' hosts, of which peak load alone takes 3.6 to 4.2 cores with default settings. The backlog is in the generators: each sends from one goroutine,
which competes with its own dials and with 50 gateways of eight threads each. The last column, a single run, tests that explanation and is not a result for the target. Once the
generators got the CPU time, the storm drained within 0.2 s, and the delay moved to the peak load.

## A regression after `52a474c`

One run at `feab71f` failed 32,692 appends. Replies were so late that producers reconnected, and gateways refused handshakes after 1 s in their queue. We then alternated two builds, each with its own generator.

| Build | Failed appends | Backlog, s |
|---|---|---|
| `52a474c` | 2, 1,216, 0 | 4.8, 4.1, 3.2 |
| `3e8aee7` | 1,390, 1,218, 5,983 | 5.7, 7.2, 7.9 |

We suspect `14942a0`, with which the generator sends a backlog in larger steps.
With it reverted, three further runs failed 0, 662 and 33 appends, with backlogs of 6.0, 6.6 and 4.7 s. So it explains at most a part.

## The collapse after v0.1.0

One run had failed 891,113 appends with 915 false deaths ([admission](admission.md)). These are single runs of `quorlog-chaos run --peak --secure reconnect-storm` on one machine, all but the last under `perf record -a`.
Other changes landed between them, notably the admission queue before the third, so no row shows one change by itself. v0.1.0 was not run again; it had failed 1,218 to 32,692, with a backlog of 7.6 s.

| Cumulative change | Failed appends | Backlog, s | Unanswered attempts | The peak load's worst wait, s | Withheld CPU time |
|---|---|---|---|---|---|
| None; builds also took about 5 cores | 723,949 | 9.8 | 24,000 | 20 | 1% |
| The voters' syncs no longer pass through the generator's process | 33,630 | 6.9 | 35,000 | 8.9 | 0 |
| [Timers outside the runtime](gossip-cost.md#timers-that-never-fire), raw `accept`, a handshake's stack grown once | 27,486 | 5.0 | 111,000 | 3.1 | 0 |
| The same, with code on huge pages | 282,307 | 11.8 | 510,000 | 11.7 | 2 to 3% |
| [Fewer censuses](gossip-cost.md#a-starved-host), and **late handshakes are refused** | 6,365 | 5.3 | 58,000 | 2.8 | 0 |

No run had a false death or an election. **Both targets are still missed.**

- The first collapse was probably the instrument's. A tenth of the peak load now comes from Go clients, whose dials delayed the goroutine that answers the voters' intercepted `fsync`. The scenario injects no disk fault, so it has no filter now.
- We infer that the 915 false deaths came from the census, as those of `overload-gateways` did. They did not recur even before that fix.
- From the second row to the third, Go's monitor thread fell from 9% to 6% of the gateways' samples, stack growth from 5.6% to 2.4%, and `accept` from 5.3% to 3.7%. Page faults fell from 12% to under 4%, which no change of ours explains; the host probably still held that memory.
- The fourth row is a collapse of the product. Its median latency was already 50 to 70 ms before the storm. Once a gateway's turn at the CPU takes most of a second, dials time out after their key exchange, and appends time out and are redialed.

### Refusing late handshakes

The gate's timeout counted only its own queue. A gateway now asks the kernel how old a client's ClientHello is, and refuses it from 300 ms, except for a burst of four and two a second. Members' handshakes are never refused this way.
The threshold is a guess, and no other was tried. The cost: after a pause of a member, the clients that dialed meanwhile must dial again.

We alternated three runs with and without it on another machine, whose host then withheld about half of the CPU time. All six missed by far and were stopped after 80 s, before the check of the record. The figures are the storm generators'.

| | Without | With |
|---|---|---|
| Withheld CPU-seconds | 1,250; 1,198; 915 | 1,283; 929; 1,054 |
| Unanswered attempts, thousands | 3,412; 3,611; 1,063 | No result; 308; 294 |
| Acknowledged a second | 8,500; 17,600; 43,200 | No result; 47,400; 46,800 |

So it damps the redials, and that is why it stays. Those runs prove no gain in goodput.

### What remains

The gateways' 13 CPUs are full: in the third row, handshakes took about 34% of them, appends 38%, and the scheduler, gossip, the monitor thread and garbage collection 6 to 8% each. Every gateway gets the same share, whatever its load.
The generators get 1 to 1.6 cores each and send 2 to 8 s late, which counts against the timeout of 10 s, while 3 to 6 CPUs outside the gateways' stay idle. We left their placement alone, because that would change the scenario.

## 600 saturated gateways

Single runs of `quorlog-chaos run --peak overload-gateways` under `perf`, which continue those of [overload](overload.md#a-miss-600-gateways-on-two-cpus). Refusals took 2.5 s in the first three.

| Build | Goodput at about 50,000/s offered | Share of the best | Worst gateway | Monitor threads | Gossip | False deaths |
|---|---|---|---|---|---|---|
| Before | 15,400 | 61% | 0% | 27% | 13% | 720 |
| Timers outside the runtime, the first gossip rules, the admission queue | 9,600 | 39% | 0% | 35% | 24% | 0 |
| **And fewer censuses** | 16,600 | 65% | 0.6% | 30% | 16% | 0 |
| Not built: between those two, a timer slack of 100 ms for each monitor thread | 26,500, then 46,200; 49,900 at 92,000/s | Stopped early | | 4% | 35%, in the first step | |

We had expected the new timers to silence the monitor threads. They poll every 10 ms whenever the kernel has preempted their process in Go code, with or without a timer.
The last row wrote `100000000` to `/proc/TID/timerslack_ns` of each gateway's second thread. That needs `CAP_SYS_NICE`, and a blocked system call would then stall a gateway for 100 ms or more, so the product does not do it.
It would not end the starvation either: the busiest gateway has seven times the mean load and the same share of the CPU, which at equal costs leaves it a seventh of the mean share (derived). The others would have to refuse while they have CPU time to spare.
