# Gossip: cost per member, and convergence

## Problem

635 idle processes on one machine may spend about one core on gossip. A wake-up costs about
100 µs, so the budget is a number of packets and timers, not of bytes. All 635 also start within
seconds and must find each other.

## Choices

- **Heartbeats every second to five observers.** Every 500 ms would double the packets and
  shorten detection by only 0.5 s (derived, not run). A random probe runs every 3 s.
- **One goroutine and one timer.** The timer is the UDP socket's read deadline, and I/O uses
  `RawSyscall`. A second period of 50 ms runs only while there is gossip or a pending timeout.
- **Push for single changes, pull for bulk.** A new record goes to 12 peers (now fewer: verdict-cost.md), newest first. Every
  packet carries a digest of the view; two consecutive mismatches start a TCP pull of the
  buckets that differ. Exchanges end with a reset, which leaves no `TIME_WAIT` socket.

## Virtual time

`go test ./internal/detect/swim -v -run DetectionTime -args -members N`; one-way delay 0.5 to 2.5 ms.

| Members | Idle packets per member and second | Idle bytes | Packets during a detection | Killed: 99% list it | Silent just after a heartbeat: 99% |
|---|---|---|---|---|---|
| 635 | 5.65 | 560 | 11.3 | 220 ms | 4.68 s |
| 2,000 | 5.66 | 568 | 11.2 | 240 ms | 4.70 s |
| 5,000 | 5.66 | 575 | 11.1 | 240 ms | 4.74 s |

At 5,000 the last member listed the silent one 3.1 s after the 99%.

At 635: views converge 1.5 s after a simultaneous start, 2.3 s after 500 join at once, and 2.6 s
after a two-minute partition into halves heals. That partition averages 19 packets per member and
second; 5% loss gives 6.9; 30 starved members plus 5% loss give 30.

## Real processes

635 gossip-only processes with `GOMAXPROCS=1` on a shared 32-core machine, one run per row. Both
rows predate the last tuning (9 transmissions, and suspicions of 1.3 and 1.0 s). A third run, of
the final code, was discarded: its seed ports belonged to another test cluster, which it joined.

| | All see 635, from the first start | CPU through 5 s later | Idle | Resident | SIGKILL: 99% | SIGSTOP: 99% |
|---|---|---|---|---|---|---|
| First version | 2.3 s | 45 core-seconds | 0.69 cores | 9 MB | 167 ms | 4.0 s |
| Backlog dropped on equal digests | 2.4 s | 28 core-seconds | 0.70 cores | 8 MB | 186 ms | 3.2 s |

## Wrong guesses

- **Every queued record must be sent.** After a mass join, pulls converge long before the queues
  drain. A peer with an equal digest now halves a long queue (second row above).
- **Nine transmissions suffice.** They miss one member in about 8,000, which then waits for a
  pull. One of eight seeds missed a 1 s limit after a restart; with 12, none of 60 did.
- **Everyone forwards confirmations, as in Lifeguard.** When they arrive apart, each is a flood of
  its own: 17 of 60 seeds exceeded 15 packets per member and second. Sent directly to the
  accusers, none did.
- **Pulls and gossip are independent.** After a mass join a pull often delivered a verdict first,
  which started a 3.5 s verification, and the gossip that proved it was ignored as a duplicate.
  It now ends the verification: 220 ms to 99%.

## Timers that never fire

An idle cluster had risen from 0.69 to 0.98 cores since v0.1.0. `strace` of one gateway showed wake-ups that ran no code of ours. Each heartbeat postpones gossip's read deadline,
and each announcement the uplink's timer. Go leaves a postponed timer at its old position in the heap, and wakes there. Its monitor thread wakes at that time too, and again 10 ms later.
The newer probes after 1.25 s of silence had put more of those deadlines in front of the tick. Our comment that the uplink's timer "never fires on an idle member" was true, and irrelevant.

Both timers are now a `timerfd` in the network poller (`rawtimer`), which replaces the read deadline of [Choices](#choices). Single runs of a cluster with 16 gateways, on four shared CPUs:

| Build | A gateway's context switches a second | Its CPU time, µs a second |
|---|---|---|
| v0.1.0 | 15 | 1,205 |
| Before | 23 | 1,552 |
| **With `rawtimer`** | 12 | 690 |

That overstates the gain. With 150 gateways, and v0.1.0 running beside them, both used 0.9 ms a second. With 635 members on a dedicated machine, in alternating runs of 4 s,
this build used 0.69, 0.69 and 0.77 cores, and v0.1.0 0.62, 0.67 and 0.74. So the regression is gone, and no more. The monitor thread is now 3% of an idle gateway's time; gossip's packets are 56%, and the scheduler 30%.

The cost: the monitor thread sleeps until the runtime's next timer, which on a gateway is at most about 2 s away, or until a garbage collection or an ordinary system call. Until then no goroutine is preempted.

Not built: heartbeats in one phase for all members would share a wake-up, but 3,175 simultaneous packets would stall a host of 600 gateways for milliseconds each second (derived).

## A starved host

`quorlog-chaos run --peak overload-gateways` gives 600 gateways two CPUs. One run had **720 false deaths**, and all members were ready only 41 s after the load. v0.1.0 had none.
There were only 323 suspicions, which points to the [census](gossip-mass-failure.md): it took slow members for failed ones, and asked all 600 to ping all others, on the same two CPUs.
We did not trace single verdicts. `TestStarvedHostCausesNoDeathAndNoFloodOfPackets` imitates such a host, with 90 of 100 members starved.

| Cumulative rule | Seeds with a false death |
|---|---|
| None | 50 of 50 |
| A member with 2 of 8 ticks over 250 ms late keeps asking for the long grace period, and takes no census. Observers probe only in the last 3 s of a grace period. A census ends if it has one late answer for every four silent members. No random probes among starved members. | 7 of 25 |
| A failed probe leads to no verdict while two of the accuser's subjects lag, because starved observers forward their grace periods too late | 11 of 100 |
| **In that state, no census either, and a suspicion lasts at least 8 s** | 0 of 200 |

The real scenario then had no false death and 59 suspicions, and all members were ready after 12 s. Its profile still showed gateways in a census at the onset, before their second late tick,
and `listSilent` alone at 5% of their CPU time. A member now starts no census within a second of a pause, or if 2 of 8 ticks were 50 ms late, and that function searches the reports once.
One more run had no false death, 32 suspicions, and all members ready after 10 s. `gateways-mostly-killed` at peak load listed the dead in 4.7 s, against 4.3 s before (one run each, on different machines).
In virtual time, a member that takes no census lists a mass failure after 4.4 to 5.8 s (30 seeds).

The cost: a member that is silent after repeated starvation is listed dead after about 10.5 s, not 5 s. So is one whose observers are all starved, or all watch two starved members, as in a small cluster.
A member that stalls for over 3 s without any earlier lateness, and is watched by healthy observers, is still indistinguishable from a paused one.
