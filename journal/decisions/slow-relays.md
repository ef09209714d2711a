# Slow relays, and the gateways' share of a failover

## Problem

A gateway pinged a relay that had been silent for 20 ms, and bypassed it 40 ms later. Any reply counted as a sign of health, and a pong said nothing of the
relay's own path to the leader. A relay that was late but steady was therefore kept, and one that was bypassed was never replaced.

## Results

`go test ./internal/testing/sim -run FaultOf -v` has one gateway at 120 appends a second behind a relay. These are the worst waits in ms, of ten seeds; without a fault it is about 5.

| The relay | Fixed timeouts | Fitted timeouts and the hedge | And a limit on the round trip (final) |
|---|---|---|---|
| Is paused, vanishes, or sends 300 ms late | 63 | 53 | 59 |
| Becomes 300 ms late over 2 s | 599 | 225 | 153 |
| Sends 300 ms late only to the leader | 305, until the fault ends | 20 | 59 |
| Hears only the leader 300 ms late | 305, until the fault ends | 53 | 106 |

The middle column had lower bounds of 15 ms, and the final design has 20. A leader that is late, runs half of the time, is paused, is killed or vanishes causes no bypass.
With real processes at 5,000 a second on a busy machine, the relay's users had gaps of 59 ms in `relay-pauses` and 60 ms in `relay-late`, one run each.

## Design

| Way to compare the relay with the direct route | Verdict |
|---|---|
| Hedge every overdue append | A paused leader would get a burst from 600 gateways. After the pause each would overtake the relays' backlog, and cause a bypass. |
| Time a ping through the relay beside a direct one | The first waits behind the same backlog. It also needs a new frame. |
| The relay reports its kernel's round trip to the leader | The user's own figure is stale, because its connection is idle. |
| Ping the leader, hedge only if it answers in time, and bypass only if the hedge wins in time | Chosen. A pause costs the leader one ping from each gateway. |

Only the last was built. A hedge that finds a duplicate does not end the attempt, because the relay's reply tells whether this attempt stored the events.

## Wrong guesses

- That fitted timeouts suffice. They follow a delay that grows slowly, hence the 225 ms. Two round trips above 50 ms now cause a bypass.
- That the delay before the ping should be fitted too, up to 50 ms, with up to 100 ms for the pong. `relay-pauses` then had a gap of 137 ms at 1,000 a second, above its
  target of 100. A ping to a relay is cheap, so it leaves after 20 ms of silence, and phi decides only what is late.
- That the voters should be pinged after 150 ms on a quiet network. A vanished leader is replaced at about that time, so 2,400 pings would meet the election. The bound is 200 ms.

## A lost zone

Losing the leader and a third of the hosts had cost 6,277 ms on separate machines. We found no wait of seconds in the gateways: a dead relay is bypassed in 60 ms,
appends go directly while its replacement is dialed, and a voter proves its log when the connection opens. The figure equals the old client's 2.3 s timeout and two
dials of 2 s to further dead gateways, which is an inference. Reading the code did show three shorter waits, which occur only when a link to a voter is broken too:

| Wait | Before | Now |
|---|---|---|
| Another voter reports a new leader that the member does not hear | 300 ms until it sends through that voter | 100 ms |
| A dial of the new leader began while that host was silent | Up to 1 s, for TCP's next SYN | The dial starts again |
| No voter could be an intermediary when they were last pinged | 1.25 s until the next ping | 200 ms, doubling |

With these and the hedging client, single runs on one busy machine added these times to the worst wait. The gains were not measured separately.

| Scenario | Appends a second | Added wait, ms |
|---|---|---|
| `zone-vanishes`, `zone-vanishes-after-leader` | 5,000 | 450, 288 |
| `leader-killed`, `leader-host-vanishes` | 8,000 | 15, 123 |
| `leader-pauses-once` | 8,000 | 906 |

A planned transfer needed no change: the new leader's announcement resends everything, although the old connection is still open.

## The backlog of a pause

This is derived. A pause of 900 ms at 70,000 a second leaves 63,000 appends. If the leader then commits R a second in order of arrival, later appends wait over 100 ms
for another (63,000 - 0.1 R) / (R - 70,000) seconds. The measured 114,000 delayed appends mean R = 140,000, and 70,000 need R = 350,000. The gateways add only their
flush interval, at most 20 ms, which saves the leader packets when it needs that most.

Gateways could hold the backlog and let new appends overtake it, which would meet that count at R = 140,000. Every held append would then wait about 900 ms, and
pipelined appends would lose their order. We did not build it. At 8,000 a second the delayed appends were 0.89 s of the load.

### Reading it oldest first

Gateways sent their appends in order, but the resumed leader read each connection to its end, so the oldest append of the last connection waited for the newest ones of all others.
A connection's goroutine now yields after each 20 ms of send times, if its blocks are over 40 ms late.

`quorlog-chaos run --secure --heal-without-load --gateways 100 --rate 12000 leader-pauses-once` on 6 CPUs, alternately:

| ms | Each connection to its end | In turns |
|---|---|---|
| Worst wait | 1,160, 1,151, 1,215 | 1,047, 1,038, 989 |
| Worst wait before the pause | 49, 70, 76 | 103, 125, 80 |
| Added wait (target 950) | 1,111, 1,081, 1,139 | 944, 914, 909 |
| Worst wait of the appends from the pause's last 100 ms | 330, 387, 321 | 710, 378, 374 |

The worst wait falls by 110 to 230 ms. The second row flatters the third by about 40 ms, and we do not know why it differs. In the first pair the backlog drained more slowly.
**At peak load the target is missed.** On one machine, two runs added 1,253 and 1,323 ms, with 11 and 57 withheld CPU seconds. In the first, the median of the oldest appends waited 925 ms, so the miss is in the tail.
An alternating comparison there was useless, because the host withheld 200 to 2,200 CPU seconds in each run. One trial on
[noisy separate machines](../measurements/faults-on-separate-machines.md#zones-the-storm-and-2000-members) added 1,075 ms.

We profiled one run of the command above, with the leader's read gate. The worst wait was 1,070 ms, after 156 ms before the pause, and the medians of the oldest appends were 917 to 960 ms.
The first 500 ms after the pause committed 28,000 appends a second, 2.3 times the load. Only 0.4 to 0.6 of the 6 CPUs were idle then, against 0.7 before. Members' appends took 3.1 of them, the generator 1.2 and the schedulers 0.6, as before the pause.
Garbage collection, gossip and TLS took under 0.2 together. So no extra work appears: the backlog drains with the CPU time that larger batches save. Peak load was not profiled.
