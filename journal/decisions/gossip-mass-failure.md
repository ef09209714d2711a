# Gossip: most members fail at once

## Problem

When 270 of 300 gateways were killed, the survivors listed them as dead after 23 to 31 s, and Kafka clients were sent to them meanwhile.
With 89% gone, half of the failed members have lost all five observers, nine in ten gossip packets go to the dead, and so do the relays of a probe.
Lifeguard reads the missing nacks as the prober's own fault, and slows it up to eight times.

## Options

| Option | Result |
|---|---|
| Observers and gossip alone | The last column below. |
| Walk the hash ring past silent members, then accuse and gossip as usual | Not built. On paper, 3.25 s of silence must pass after the first ping, which leaves about 0.5 s to spread 270 verdicts. They fill 34 packets, sent twice, at 20 a second. |
| **A census: each survivor pings every member and reaches its own verdicts** | Needs no observer and no gossip. It costs a packet for each live member and about six for each failed one, once. |

`go test ./internal/detect/swim -run MassFailure -v`, in virtual time, seed 1. The time runs until every survivor lists every failed member as dead.

| Failure | With the census | Packets per member and second, first 3 s | Without; its packets |
|---|---|---|---|
| 270 of 305 killed | 3.9 s | 564 | 128 s; 65 |
| 270 of 305 silent | 4.4 s | 466 | 149 s; 55 |
| The same with 5% loss | 4.4 s | 474 | 43 s; 59 |
| 300 of 305 silent | 4.6 s | 484 | Over 200 s; 47 |
| 211 of 635 silent | 4.3 s | 526 | 8.5 s; 64 |
| 13 of 40 silent | 4.5 s | 97 | 4.5 s; 42 |

With 305 real processes on 7 cores of a busy machine (load average 150 on 32 cores), one run each, polling the leader and every surviving gateway in turn:
270 killed took 4.5 s, 270 paused 4.7 s, and 100 paused 5.1 s. After a kill, none of 20 new Kafka clients failed at 3 s, because the census lists
the silent members as suspect after 1.2 s. Idle traffic is the same 5.65 packets a second.

## Keeping it rare and right

A census by everyone is quadratic, so it must not start under mere overload.

- Two failing subjects start only a sample of 64 members. A census needs a fifth of them to stay silent for a timeout that phi fits to the round trips.
  Other members join on the requests of two whose samples agreed, and still judge only by their own pings.
- A census that finds nothing delays the next by 5 s to a minute.
- It waits as long as an observer would, spares members that are reported as starved, and ends if its taker hears nobody.
- Four silent members are also tried through relays and over TCP. If two answer only that way, a path has failed, and nobody is declared dead.

What failed: the first version gave up at the second indirect answer. With a third killed and 5% loss, observers had already reported nearly all the dead,
so the few silent members were live ones that had lost two pings, and they answered through relays. Six of eight seeds missed 5 s. Indirect answers now count
only for members that miss every ping. The sample also has to count the deaths of the last second.

A failure of less than a fifth takes the ordinary path, where a member that lost four of its five observers takes about a second longer.

## The census delayed the appends

On separate machines, a lost zone caused a second stall from 0.7 to 1.3 s, in which each host of 52 members sent 80,000 datagrams a second. We had blamed the members' connections
to the old leader, which end just before it. It was the census: with two thirds alive, its cost is that of all pairs of survivors, and each of those packets wakes a process.
On one machine, gossip took 4.8 of the gateways' 13 cores even 3 s after the onset.

Cells are thousands of packets from all 424 survivors, in virtual time, with 211 of 635 members silent and seed 1. Every design lists them as dead after 4.3 s.

| Design | 0.6 to 1 s, to live members | The same, to the dead | 1 to 3.4 s | 3.4 to 4.4 s |
|---|---|---|---|---|
| Everybody pings everybody | 191 | 87 | 439 | 397 |
| The few requesters ping everybody, and send a bitmap of who answered; no state exchange for differing views | 11 | 76 | 469 | 383 |
| They repeat it after each pass, and the others ping the silent twice instead of six times | 10 | 9 | 221 | 373 |
| **Verdicts from gossip are not verified while the census pings their members** | 10 | 9 | 215 | 139 |

- Raising the census's threshold to half of the members was not built. It would have listed a lost zone after 8.5 s.
- Trusting one bitmap was rejected on paper. With 5% loss, two requesters both miss 1% of the live members, and two pings do not clear them all at 400 observers.
  A member therefore returns to six pings 850 ms after the last result, and always sends one in the last 700 ms.
- A bitmap indexes all known members by the hash of their names. If the digests of two such lists differ, as during a join, it is ignored and the old cost returns.
- Seed sweeps found an older bug. When only TCP crossed a partition, the members that had answered that way were later reported as `udp_blocked`, stopped counting as silent,
  and so no longer showed that a path had failed. That caused false deaths in 2 of 40 seeds before these changes, 4 of 40 after them, and none of 60 with the fix.

## The pings to the dead were still quadratic

After those changes, over half of the packets were each survivor's two pings to each lost member. Cells are thousands of packets in the first 4.5 s, in virtual time, with a third silent and seed 1.

| Design | 635 members | 2,000 members |
|---|---|---|
| Before | 382 | 2,529 |
| **While results arrive, a member pings one silent member in a round, and forwards no suspicion that its own probe shares** | 179 | 618 |

The second part alone accounts for about 60 and 200 of the difference, by the count of gossip packets. All survivors still list the dead within 4.5 s.

- One answer from a member that the results omit ends the trust in them. The requesters would have listed such a member as dead before, too.
- A member whose last result is stale pings everybody once just before its verdicts. The first version lacked that, and could have missed a pause that had just ended.
- Each round visited every member, a fifth of the test's CPU time with 2,000. It now visits those that have not answered.
- With 5% loss and silenced requesters, 3 of 100 seeds miss the 5 s, both before and after.

The change shows no gain in the [producers' waits](../measurements/faults-on-separate-machines.md#zones-the-storm-and-2000-members), whose worst is in the first second. Its CPU time on real processes was not compared.

## Starved members that lose their observers

With 2,000 members on saturated hosts, 24 live gateways were listed as dead in one of three trials. That build had the change above, and we have no trial without it.
Several hosts listed the same members, which suggests gossiped verdicts of observers. A starved member runs no full probe, so it learns of the deaths late, and sends its heartbeats to lost observers.
The others have new rings, and accuse it without knowing of any grace period. We inferred that, because the gateways' logs were not kept.

A model of it, `TestStarvedMemberSurvivesTheLossOfItsObservers`, failed on 12 of 12 seeds. Suspicions now last at least 8 s for 20 s after a mass failure, and 11 pass.
In the other, a full probe lists the member. The price is that a further silent member is listed about 6 s later in that time. The fix was not tried on separate machines.

### Which change causes false deaths

Neither change is the cause: the build without both has them too, and the longer suspicions do not remove them (promise-1780).

The model runs in virtual time, with `starveHost`. The members of half of the hosts handle 8 inputs in each time slice. The waits between slices grow over 8 s to between 200 and 400 ms.
Then every third member goes silent, and from then on one wait in twenty is 1.2 s. A victim is a live member that anybody lists as dead within 24 s, or 20 s with 1,001 members. A listing is one member's listing of a victim.

| Members; seeds | Cells | Neither change | Fewer packets | Both, as merged |
|---|---|---|---|---|
| 200; 30 | Victims; listings, in all | 27; 1,672 | 30; 2,269 | 26; 41 |
| 200; 30, with waits of up to 1.5 s and 4.5 s | The same | 350; 19,523 | 371; 20,526 | 362; 19,193 |
| 1,001; 10 | Victims of suspicions, in all | 384 | 353 | 89 |
| | Seeds in which a full probe has victims | 1 | 2 | **8** |
| | Victims in all | 425 | 453 | **647** |
| 2,000; 2 | Victims | 83, 327 | 188, 88 | 169, 65 |
| | Listings, in thousands | 43, 160 | 40, 39 | 24, 21 |

Without the mass failure, the first two rows have 1 and 28 victims with both changes. The model has no cost for sending a packet, so it understates what fewer packets gain.

The longer suspicions are a trade-off. They remove three quarters of the gossiped false verdicts, which every member lists. But more full probes then list 50 to 90 starved members, each only in its own view.
We kept them for the fewer listings; those were not counted with 1,001 members. We guessed that members probed again after their verdicts, and forbade that for 20 s. It changed no figure, and was dropped.

### The voters hold the grace periods too

Both kinds of false verdict have one cause. A starved member does state that it lags, but only to five observers, which are lost, starved themselves, or no longer its observers in the judge's view. A full probe asked no observer at all.

| Option | Result |
|---|---|
| Longer suspicions | The table above. They stay, for a member that first pauses after the failure, and so has asked for no grace period. |
| Gossip who lags | Not built. With half of the hosts starved, that is a report of each of 1,000 members to all, when they can least afford it. |
| A TCP connect, which a starved process's kernel answers | Not built. So does that of a paused process, which must be listed within 5 s. |
| **A lagging member also sends its heartbeats to the voters, and a judge asks one of them before a verdict** | The table below. All views agree on the voters, and a majority outlives a zone. |

The answer is one packet, a salted Bloom filter, so a lost packet cannot omit a member. The query starts 400 ms before the verdict and tries a further voter every 50 ms. If none answers, as in a partition or with voters of v0.3.0, the verdict is on time and is judged as before.
The first version listed every member with a grace period and was valid for 1 s, which made three tests of the time to a verdict fail. It now omits grace periods that end within its 600 ms.

`go test ./internal/detect/swim -run StarvedSurvivors -seed N -mass-failure-size MEMBERS -max-starved-wait WAIT` is the model above, with two voters among the lost and none starved. Cells are the victims, and the seeds that have any.

| Members; usual wait; seeds | Before | Now |
|---|---|---|
| 100; up to 900 ms; 30 | 110; 26 | 0 |
| 1,001; up to 400 ms; 3 | 323; 3 | 0 |
| 200; up to 1.5 s; 10 | 327; 10 | 1; 1 |

The last row has waits of 4.5 s, which exceed the tolerated pause of 3 s. Its victim was not traced. A lagging member now sends ten heartbeats a second instead of five, and each voter gets one of each such member.
The fix was not run on separate machines.

## Phi

Phi was a fixed timeout in effect: its floors gave 1.96 s whatever it observed. It now fits the lateness of heartbeats, and starts the probe after 1.26 s on a quiet
network and 1.7 s with 500 ms of jitter. The earlier start is what brings the census within 5 s. It does not hasten a single verdict, because a member
may pause for 3 s on any network: the suspicion is extended by the time gained.

Seed sweeps of that change found a false death. One observer loses a heartbeat and probes just as a 3 s pause begins. A second observer's accusation arrives a second later,
and shortened the first one's timer as if both had missed the same heartbeat. The timer now counts from that second accusation.

## Silence just after a pause

A member that went silent within 1.5 s after a long pause was listed dead after 10.5 s. It now sends an extra heartbeat once it has run for 0.3 s, which ends the long
grace period. The rest cannot be removed: a member that runs for 50 ms and stops looks exactly like a starved one that loses its next two time slices.
