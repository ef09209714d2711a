# Gossip: a member that runs for 50 ms in every 3 s

## Problem

After the fixes in [gossip-verdicts.md](gossip-verdicts.md), such gateways were still declared dead: 34 and 19 times in runs of 45 s and 36 s,
with 30 of 635 members starved on 8 cores. We traced every verdict, and every time slice of the starved members.

| Finding in 24 traced false deaths | Consequence |
|---|---|
| In all 24, the accused had run within the last 3.3 s. | The evidence existed. |
| About 170 packets arrive in a cycle, and 30% of the time slices did not empty the socket. | The accused sends its heartbeat, but never reads the accusation. Once it refuted and stopped before it sent the refutation. |
| A heartbeat ended a probe, but not a suspicion. | Observers declared a death 1.2 s after hearing from the accused. |
| Most verdicts came from members whose random or requested probe had failed. | Those receive no heartbeats, which is why postponing on each heartbeat had gained nothing. |

Our first guess was a resumed member that lists another's verdict before it reads the refutation. That defect was real in virtual time, and started none
of the 24. The scenario could not have counted it either, because only accusers logged a death. Now every member does.

## Choice

A heartbeat states whether its sender has unread packets, or has just skipped a heartbeat. The observers then grant a grace period of 4 s or 10 s, and
forward it to every accuser. The member stays suspect until it refutes. A member with unread packets reaches no verdict by a timeout.

`go test ./internal/detect/swim -run 'ShortTimeSlice|IsUnread' -seed N`, 20 seeds:

| Removed alone | Failing seeds |
|---|---|
| Nothing | 0 |
| Grace periods | 20, in all four cases |
| Forwarding them | 20, in all four cases |
| 10 s after a pause, leaving 4 s | 20, only with lost time slices |
| A verification waits for an empty socket | 20 |

Real members do lose whole time slices: 1 of 1,709, and 42 of 1,843 when debug logging overloaded the machine, twice two in a row.

Not built:

- **Refute after every pause, without reading.** Each pause would cost the cluster one gossip, and a paused host one for each of its members.
- **Every heartbeat grants a grace period.** A member that can send but not receive would never be declared dead.

## Costs and limits

- A member that goes silent within 1.5 s after a pause that cost it a heartbeat is listed dead after about 10.5 s, not 5 s. A killed one still takes under 1 s.
- A member that loses its *first* time slice is silent for 6 s without notice, exactly like a paused one, and is listed dead. That happened once, in one of the two overloaded runs.
- Idle traffic is unchanged, because the report is the packet's kind.

## The cost of being suspected

Thirty starved members cause about 13 suspicions and refutations a second, and their gossip takes the CPU time that those members lack.
Suspicions and refutations are now forwarded at most every 150 ms, and delay state exchanges.

| | Packets and exchanges per member and second, virtual time | Real time slices that left a backlog, of 570, one run |
|---|---|---|
| Before | 49; not recorded | 79 |
| Throttled gossip | 31; 0.62 | 170, with up to 5% CPU steal |
| **And delayed exchanges** | 31; 0.32 | 56 |

The real gain is within the noise, and the machine stayed about 75% busy. In virtual time, a silent member among the starved ones is listed
dead about 0.15 s later (worst of 64 seeds: 4.58 s against 4.54 s), and a partition merges as fast as before.

## What seed sweeps found

The first cause was traced. The other two were derived from the code, and confirmed only by their fixes.

| Failure | Cause | Fix |
|---|---|---|
| A death cost over 7 packets a member, in 13 of 24 seeds | The suspicion after the first refused connection spread ahead of the verdict, so members forwarded both. | Direct receivers and heartbeats do not forward it. 6.4 packets; none in 1,000 seeds. |
| A silent member took over 5 s, in about 1 of 10 seeds of the new tests | Two random probers filled the three accusations, so the observers' timer was a second longer. | A stronger reason replaces a weaker. None in 1,000 seeds. |
| A restart reached one member after more than 1 s, in 2 of about 150 runs | Six random receivers miss one member in 400, which then waits for a heartbeat. | One of the six is the successor on a hash ring. None in 1,000 seeds. |

## Result

`quorlog-chaos run NAME --followers 30 --gateways 600 --rate 500 --duration 10m`, each on its own 8-core machine. No run had an election or a failed append.

| Scenario | Runs | False deaths | Other figures |
|---|---|---|---|
| `gossip-cpu-starvation` | 2 | 0 | 3,222 and 3,057 suspicions |
| The same for 9 s, to repeat the first time slices | 15 | 0 | |
| `gossip-packet-loss`, `gossip-mass-join` | 2 each | 0 | No suspicion |
| `gateway-silent` | 3 | 0 | Listed dead in 4.11, 4.49 and 4.51 s |
| `gateway-paused` | 3 | 0 | 4.25, 4.44 and 4.52 s |
| `gateway-killed` | 3 | 0 | 0.29 s in each |

The last two missed their p99 ratio of 1.5 on those 8 cores, with medians of 2.7 and 2.8. The previous build missed it too: 3.5 for `gateway-killed`.
