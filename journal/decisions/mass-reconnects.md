# What mass reconnects cost

## The problem

At peak load on one machine, `zone-vanishes` added seconds to the worst wait, and `rolling-restart-all` did not finish ([zones](zones.md#measurements)). We suspected the clients' TLS handshakes.

## The profile

`perf record -a -g` during single runs of `quorlog-chaos run --peak --secure --heal-without-load SCENARIO` at 3f951580, on 32 cores. A sample counts for the first
package on its stack in a fixed order. Cells are the cores of all gateways, in the 3 s before the fault and then during it.

| | `zone-vanishes`, 4 s | `rolling-restart-all`, 16 s | `reconnect-storm`, 10 s |
|---|---|---|---|
| All, of the gateways' CPUs | 15, then 16, of 16 | 15, then 16, of 16 | 12, then 13, of 13 |
| Appends, with Go's scheduler | 12.8, then 9.0 | 13.3, then 7.8 | 9.9, then 5.2 |
| Gossip | 0.4, then **3.5** | 0.3, then **3.2** | 0.3, then 0.4 |
| TLS handshakes, accepts and dials | 0.1, then 0.7 | 0.1, then 1.8 | 0.6, then **3.6** |
| Garbage collection and the monitor thread | 0.8, then 1.5 | 0.7, then 2.2 | 0.5, then 2.3 |
| Member lists for clients | 0.1 | 0.1 | Under 0.1 |
| The generators' handshakes and dials | 0.7 | 1.2 | 4.8 |
| CPU seconds that the host withheld in the run | 54 | 59 | 6 |

- **The gateways have no spare CPU before the fault.** The p99 without a fault was 146 and 173 ms. Any further work therefore becomes a backlog.
- Our suspicion was wrong for two of the three. Gossip costs two to five times as much as handshakes there. History checks did not show among the 20 largest functions.
- Voters and followers used no more CPU time than before the fault.

`zone-vanishes` added 1,415 ms, and 1,529 ms with the changes below, which do not concern it. It made about 8,000 dials for 3,300 moves, and no append failed.
Its gossip is the [census](gossip-mass-failure.md#the-census-delayed-the-appends), which was not changed.

## Gossip of planned restarts

Every drain, exit and return was urgent news. Each member therefore sent gossip in every round, and pulled state over a new TLS connection because its view differed by what was in transit.
No member waits for a gateway's exit or return, so those records now share packets that are 150 ms apart, and delay pulls as suspicions do. Reports share packets too. A single event still leaves at once.

`TestRollingRestartOfAQuarterIsCheap` with 635 members, in virtual time. Each stage spreads 158 gateways over 2 s, and is counted for 4 s.

| Stage | Packets for each member and second | State exchanges | All views agree, after the last event |
|---|---|---|---|
| Drain | 56.5, now 22.4 | 0 | 0.14 s, now 0.66 s |
| Exit | 38.3, now 21.0 | 469, now 4 | 0.5 s, now 1.5 s |
| Start | 42.3, now 29.3 | 2,524, now 1,608, of which 790 are with seeds | 1.3 s, now 1.7 s |

At peak load a group took 12.8 and 13.9 s before, and 9.3 to 10.0 s after. That is one run each, with 59 and 14 withheld CPU seconds, so it proves no gain.
Both were interrupted after about 45 s of load, the second after all gateways and followers had restarted. Gossip still took 3.2 cores.
In the test's profile, recomputing the rings is a sixth of the time, and decoding and merging records a third.

## Handshakes

The runs after the changes also skipped the key exchange for a peer that had closed its connection. That showed no gain, and was removed again.

**`reconnect-storm` still fails at peak load.** In one run, 3,710 appends failed, the backlog was 6.4 s, and connected Go clients waited for up to 11.4 s. The run before it had failed appends too,
and was interrupted before its figures. There was no election or false death. The machine was full: the storm's generators took 8 cores, and the peak load's own generator fell from 5 cores to 2.

### Pacing, the first version

Its branch was lost. It replaced the [refusal of late handshakes](tls-storm.md#refusing-late-handshakes). Once a ClientHello has waited 20 ms for the process, the gate stays closed after each
client's handshake for four times that wait, at most 500 ms. The first 2 s of those delays are waived. Three alternating runs each, on one machine:

| | Refusal | Pacing |
|---|---|---|
| Storm generators report failed appends | In 3 runs | In none |
| Failed appends in all; backlog, s | Unknown; 209, 5.2; 5,787, 6.6 | Unknown |
| The gateways' cores for TLS handshakes | 2.7, 2.8, 2.4 | 1.9, 2.0, 1.8 |
| The gateways' cores for appends, without the scheduler | 5.1, 5.0, 5.5 | 6.0, 6.1, 6.4 |
| Withheld CPU seconds | 76, 3, 9 | 12, 1, 2 |

A time limit of 50 s ended four runs before they wrote their figures. So the backlog, the peak load's failures and the time to connect are unknown with pacing.
It has a risk that was not tested: it also slows the handshakes of a member that other processes starve, and that has no appends to protect.

### Pacing, as merged

It replaces the refusal, and differs from the first version in three ways.

- **It needs unanswered appends.** That removes the risk above.
- **A wait counts only from when the gate was due to open.** The age of a hello includes its queue at the gate, which pacing prolongs, so 3,000 clients of one healthy gateway would have sustained it (derived).
  The estimate rises at once and falls by a quarter with each handshake, because one that directly follows another never waits.
- **The first 16 late handshakes are free,** instead of 2 s of delays. At waits of 100 ms those 2 s are five handshakes, and a lost zone sends each gateway eight.

`quorlog-chaos run --peak --secure --heal-without-load reconnect-storm` on one machine, alternately. The second build also has the changes to gossip and to a pause's backlog, which this scenario should not exercise.
A limit of 66 s ended three runs during the final check, so their backlog is unknown.

| | Refusal | Pacing |
|---|---|---|
| Failed appends | At least 76,702; at least 6; 107 | None of the storm's; 0; 0 |
| Backlog, s (target 3) | Unknown; unknown; 4.8 | Unknown; over 5; 2.2 |
| The storm's p99, s; one generator's in the ended runs | Failed appends; 10.6; 8.5 | 3.3; 1.8; 1.9 |
| Worst wait of the connected Go clients, s | Unknown; unknown; 8.2 | Unknown; 7.3; 7.2 |
| Withheld CPU seconds | 630; 301; 132 | 506; 248; 87 |

The host became calmer from run to run, which favours the second build of each pair. In no finished run of either build did all of the storm's producers connect.
The generator sends their appends through the connected ones, so real producers would fare worse than these figures.

On separate machines pacing gained nothing. Each of twelve hosts had 50 gateways and one generator with 7,583 connections. In four of the six trials, half of the hosts had each build. Cells are refusal, then pacing.

| Cores withheld from the host, of 8 | Hosts | Hosts with failed appends | Failed appends | Median backlog, s | Median time to connect, s |
|---|---|---|---|---|---|
| Under 0.5 | 12; 8 | 0; 1 | 0; 18 | 0.09; 0.14 | 3.1; 3.8 |
| 0.5 to 1.5 | 13; 12 | 5; 3 | 11,332; 1,192 | 0.15; 0.22 | 3.8; 4.7 |
| More | 11; 16 | 6; 12 | 25,092; 118,735 | 3.4; 4.9 | 7.9; 11.2 |

On the failing hosts, the generator itself sent 2 to 10 s late. We suspect that its own 512 dials starve it, and that each handshake which pacing lets expire adds a dial. The peak load came from other hosts,
failed no append, and waited at most 1.3 s. Pacing stays for its result on one machine, where the gateways are the limit. **The target is missed with both designs once a host loses more than half a core.**

## The rolling restart, traced

Runs of `quorlog-chaos run --peak --secure --heal-without-load rolling-restart-all`, cut to the first two groups, with counters for the cause of each dial. Each pair of columns ran alternately.

| | Refusal | Pacing | Pacing | Pacing and later hedges |
|---|---|---|---|---|
| Worst wait, s | 12.6, 3.6, 1.7 | 1.9, 2.0, 1.8 | 7.2, 1.7, 1.3 | 1.7, 1.5, 1.8 |
| Slow appends, thousands | 1,805, 1,207, 967 | 694, 830, 710 | 1,324, 919, 603 | 632, 406, 370 |
| Dials for about 8,800 moves, thousands | 38, 36, 33 | 28, 32, 30 | 46, 29, 28 | 22, 19, 18 |
| The generator's descriptors, thousands, sampled every 2 s; its limit is 20 | 17, 18, 18 | 17, 19, 18 | 19, 17, 17 | 14, 11, 12 |
| Withheld CPU seconds | 72, 24, 24 | 6, 16, 2 | 20, 15, 4 | 32, 3, 0 |

No append failed. **Pacing does not cause the waits of 12 s,** which also occur without it. The host was noisier in the runs with the refusal, so they prove no gain of pacing either.

- **Hedges multiplied the dials.** A move includes a check with the leader. Busy gateways took longer for it than the first hedge delay of 150 ms, so 2,250 moves made 7,000 to 9,000 dials.
  Their load delayed pings, which started further dials. No call waits for such a move, so its first hedge now follows after a fifth of the drain, at most 1 s.
  The price is that a silent first candidate delays the move by that long.
- **In both long waits the generator itself stalled.** It holds all 9,000 clients, and its runnable goroutines waited 0.2 to 1 s in the second group. Clients then missed the drain's end, and were refused.
- **The target of 500 ms is still missed.** The gateways' CPUs have no idle time before the restart, and waits of over 1 s also occur while the restarted ones start.

The same comparison on `reconnect-storm` decided nothing. The host withheld 380 to 1,400 CPU seconds in five of six runs, and both builds failed over 100,000 appends in each of those.
The one calm run, with pacing, **failed 77 appends,** had a backlog of 5.3 s, and made connected Go clients wait for 15 s. So pacing does not reliably prevent failed appends.

## The work of each member for each restart

No append waits for a move. The waits come from CPU time, so we profiled a restart with little else running: 635 members at 2,000 appends a second, for 16 s on shared CPUs. Cells are CPU seconds, of 141 in all members.

| Work | Seconds | Change |
|---|---|---|
| Gossip's packets | 22 | None; see below |
| Listing the gateways and selecting a relay, under the mutex of the appends | 12.8 | The view stays sorted, and is merged with the sorted reports. The selection, 2.9 s of it, is unchanged. |
| TLS handshakes | 9.2 | Rings follow planned restarts once a second, so an observer of a moment dials nobody. |
| Recomputing the rings | 3.5 | The same |
| Kafka's topology, which each gateway rebuilds every 5 s | 3.5 | It uses the sorted view, and slices of their final size. |
| Garbage collection | 8.8 | Less garbage from the above |

Clients also moved within 1 s of a drain of 4 s, and returned just while the restarted gateways started. They now move within its first half, and return at a random time up to the drain's length after it.

`quorlog-chaos run --peak --secure --heal-without-load rolling-restart-all`, cut to its first group, alternately on 32 cores, with `perf record -a -g -F 49`. These changes were not measured one at a time.

| | Before | Now |
|---|---|---|
| Worst wait, ms (target 500) | 2,557; 1,525; 1,378 | **1,002; 1,365**; no result within 50 s |
| Appends over 100 ms, thousands | 493; 447; 729 | 252; 199 |
| Dials for about 4,600 moves, thousands | 17.2; 12.7; 12.4 | 8.0; 9.2 |
| The worst median of 100 ms in the drain's first second, ms | 381; 312; 380 | 197; 92 |
| Withheld CPU seconds, with the storm below | 5; 6; 362 | 11; 40; 453 |

No finished run failed an append. **The target is still missed.** While the 158 members start, gossip takes 2.4 to 3.1 cores, TLS 1.8 to 2.0, state exchanges about 1, and work that we did not attribute about 1 more than before. The gateways' CPUs had no idle time before.

The case `restart_of_crowded_gateways_delays_appends` restarts a quarter of the gateways, which share two CPUs. The waits depend on the members for each CPU far more than on the load. The long ones were not traced.

| Gateways; appends a second; their busy CPUs before | Longest wait, ms |
|---|---|
| 60; 9,000; 1.3 | 121, 167 |
| 60; 19,000; 2.0 | 242 |
| 200; 6,000; 1.6, which is the case's default | 12,159 and 9,004; 12,461 without the listen queue below |

Two further designs for the gossip, in `TestRollingRestartOfAQuarterIsCheap` with 635 members and stages of 8 s. Each changes one line. Cells are the drain, the exit and the start; an idle member sends 5.7 packets a second.

| Design | Packets for each member and second | State exchanges | Views agree, s |
|---|---|---|---|
| As it is | 14.0; 12.8; 17.5 | 0; 3; 1,595 | 0.7; 1.2; 1.6 |
| A planned restart is forwarded in one round instead of two | 14.0; 11.0; 13.7 | 0; 107; 1,716 | 0.7; 1.9; 2.4 |
| `gossipRepeatDelay` of 400 ms instead of 150 | 12.8; 11.9; 16.5 | 0; 6; 1,674 | 1.7; 1.4; 2.2 |

The packets are full, so spacing them gains little. One round saves a fifth of the extra packets, and adds 225 TLS handshakes and 0.7 s. Neither was kept.

## Refusals cost more than handshakes

The storm's generators had always shared CPUs with the gateways. The case `handshake_storm_delays_connected_producers` separates them: 800 Go clients append 4,000 times a second through 16 gateways on one CPU, which that fills half.
Then 8,000 more dial at once, with twice that rate, which exceeds what the CPU can serve. The product collapsed while its clients used a third of a core.

In `perf`, completed handshakes took about 3% of the gateways' CPU and appends about 15%. Most of the rest accepted a connection, parsed its hello, held it for a second and refused it, at about 130 µs each.
The gate admitted one handshake in each turn of Go's scheduler, whereas the listener accepted without a limit. A refused client dialed its next server at once, and a new one failed for good after its third.

Each row is one run of 35 s.

| Design | Connected: appends a second; longest wait, s | New: failed appends; dials, thousands; acknowledged, thousands |
|---|---|---|
| Before | 1,266; 9.6 | 61,471; 215; 23 |
| A client retries a refused handshake, after 0.5 to 4 s without any dial | 3,496; 1.5 | 2,987; 70; 123 |
| **And a gateway accepts only while few wait at its gate, and refuses with one raw write after 2 s in the listen queue** | 3,402; 1.9 | 1,416; 62; 204 |
| The same with a `pacingFactor` of 1 instead of 4 | 3,596; 1.3 | 6; 49; 227 |
| The same without pacing | 2,764; 1.7 | 0; 37; 233 |

- A listen queue without that refusal and without pacing failed 6,205 appends in 16 s. Its head was as old as the clients' timeout, which a new client takes for a wrong address.
- Voters and followers accept at once as before, because other members' connections must not wait behind clients.
- The failures that remain are of new clients that pacing keeps out for 30 s, while the connected ones fill the CPU. Less pacing is better here. We kept the factor, because it was chosen at peak load, where the other two were not run.

`reconnect-storm` at peak load ran after each restart above. Its storm comes from the generator's own connections, which redial after 50 ms, so only the gateways' change applies to them.

| | Before | Now |
|---|---|---|
| Failed appends | 0; 0; no result | 0; no result; no result |
| Worst wait of the connected Go clients, s | 3.0; 2.2 | 2.6 |
| Worst wait of the other connected producers, s | 11.6; 9.6 | 4.3 |
| Backlog, s | 1.1; 1.3 | 1.4 |
| One storm generator's p99, s | 1.3; 1.4; 3.1 | 1.2; 1.5; 6.7 |

A limit of 55 s ended three runs before their figures. Both third runs were on a noisy host, and the new build's had 17,649 unanswered attempts against 602. **These runs prove no gain at peak load.**
Handshakes take 2 to 3.8 cores there in both builds, and appends 17 to 20. Session resumption would not help: these clients are new.

## An idle connection

With 5,000 TLS connections at a gateway, each held 8.2 KiB of stack and 7.3 KiB of live heap, and added about 24 KiB to the resident size.
The collector halves a stack only if its frames and an 800-byte reserve fit in a quarter. The waiting frames took about 2,000 bytes, mostly for variables of other paths.
With those in functions of their own, a stack is 4.2 KiB after a collection, and a connection holds 11.6 KiB instead of 15.5. The resident size, one run each, was 20 to 23 KiB instead of 24,
because it includes the collector's headroom and memory that the runtime has yet to return. **The aim of half is missed.**

Half of the heap is inside `crypto/tls`. The next step is a connection without a goroutine, which needs a poller of our own and resumable handlers. It was not built.

With 10,000 connections, one added 19.4 and 20.0 KiB to the anonymous resident size. Its live heap is 7 KiB: 1.8 for the two AES-GCM states, 0.9 for the session's buffers, 0.9 for the session,
0.7 for `transport.Conn`, and 0.6 for its own TLS configuration. Its stack is 4.1 KiB, and the rest is free heap. We tried less headroom for the collector: `GOGC=25` gave 16.0 and 16.3 KiB.
That still misses the aim and collects four times as often, so it is not the default. The live memory alone is nearly the aim, so only a design without the stack can meet it.
Clients' connections have since shared one TLS configuration, and 10,000 Go clients then added 20.0 KiB each instead of 20.6, in one run each.

## Kafka clients of a draining gateway

They load metadata only after an error, so they stayed until the port closed. A second after its announcement, a gateway whose metadata names another answers
`NOT_LEADER_OR_FOLLOWER` to fetches and idempotent batches. Other producers get no such error, because some never retry, and one with `acks=0` would lose its records.
