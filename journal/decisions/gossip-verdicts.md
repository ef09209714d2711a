# Gossip: who may declare a death

## Problem

A silent member must be listed dead within 5 s, and a slow one never. In plain SWIM every member
runs the suspicion timer and accepts every verdict. With 635 members, one that misses a
refutation kills the accused everywhere, and a healed partition delivers hundreds of stale verdicts.

## Choice

| Step | Duration |
|---|---|
| Phi reaches 8, from the last heartbeat | 1.96 s |
| Direct and indirect probe | 1.05 s |
| Suspicion with three accusers (8 s with one) | 1.2 s |
| Gossip, and each member's own four pings | about 0.5 s |

- Only accusers run a timer, and they keep pinging the accused meanwhile.
- Timeouts count 50 ms rounds rather than time, so a pause of the accuser cannot expire them.
- Records merge by a fixed order, but a member *lists* another's verdict only after its own pings
  fail: for 0.25 s if it already suspected the accused, otherwise for 3.5 s. The pings carry the
  verdict, so a live member refutes it. Gossip of two refused redials needs no verification.
- Not built: turning a received verdict into a suspicion. After a partition it would mark half of
  the cluster suspect, and it needs timers on every member.
- A process that finds its name at another address pings that address, and takes the name only
  if nothing answers. Restart at a new address therefore costs up to 0.6 s, and a live duplicate
  adds almost no traffic (5.7 packets per member and second among 21 members).

## What each protection gains

Each was removed alone, and the virtual-time tests were run.

| Removed | Result |
|---|---|
| Verification | False deaths within one side, just after a partition heals |
| Pause guard | A resumed observer causes 14 suspect listings; 0 with it |
| Refused redials | A killed member misses the 1 s limit; 220 ms with them |
| Phi, leaving random probes | A silent member misses the 5 s limit |
| Confirmations that shorten the timer | A silent member misses the 5 s limit |
| Bound on heartbeat delay | Nothing while random probes run; without them, delayed heartbeats postpone the verdict |
| Pings to the dead | Nothing while seeds are reachable; without seeds, views do not merge |
| Local health | No false death appeared; it only slows an isolated member's accusations |

## Failures

- **A 750 ms probe.** Phi tolerated a 900 ms pause, but a random probe that began with the pause
  did not: 9,373 suspect listings in 10 s with 30 members pausing. The probe now lasts 1.05 s: 0.
- **One timer for all accusers.** A random probe or one lost heartbeat skips the phi step, so
  2.05 s of silence could kill. With 5% loss and 30 members that run for 1 ms between pauses of
  up to 2 s, the default seed passed for 20 s, but three of eight other seeds and the ten-minute
  run gave false deaths. The timer is now 1.2 s, plus 1 s unless two observers missed heartbeats.
  Ten seeds and the ten-minute run then gave none.
- **Ignoring packets from unknown processes without a cluster ID** (which keeps two clusters from
  merging through a reused port) also ignored a restarted member's refutation. It is now sent
  to the seeds over TCP too.

## Limits (derived)

A pause above about 3.2 s can be listed as a death, or above 2.2 s if two observers also lost the
heartbeat before it. The member is listed alive again once it resumes. A firewall that starts to
reject TCP for two observers causes one false death, which is refuted.

## A starvation scenario that can fail

`gossip-cpu-starvation` first stopped each member for 450 ms in 500 ms. That is shorter than a probe, so nobody was ever
accused, and it passed with every protection removed. It now stops them for 2.7 s in 3 s, which outlasts a probe and the
shortest suspicion together (2.25 s). Real processes, 10 of 200 gateways starved for 30 s, one run each:

| Removed | False suspicions | False deaths |
|---|---|---|
| Nothing | 76 | 0 |
| Lifeguard's three extensions, and the extra second without missed heartbeats | 81 | 11 |
| Only the extra second | 63 | 18 |
| Only Lifeguard's three extensions | 62 | 0 |

So starvation does not show a gain from Lifeguard here. Its subject is a slow *accuser*, whose timeouts expire while answers
wait in its socket. Our timeouts count rounds and a pause resets them, so a stopped accuser has no such timeouts.

The first attempt let a member run for 50 ms in 2.8 s, and gave 53 to 61 false deaths with 635 members, whatever was removed.
A resumed gateway needs 4 to 14 ms of CPU, but waited up to 90 ms for it on the busy machine. One that misses its turn is
silent for 5.6 s, and the 5 s limit requires that verdict.

### That explanation was incomplete

We replayed 50 ms in each 3 s in virtual time, with 10 of 100 members starved for 60 s, and up to 90 ms of delay for each packet. No member
missed a time slice, and false deaths still occurred (`go test ./internal/detect/swim -run ShortTimeSlice -fault-duration 60s -seed N`).

| Change | Seeds with a false death |
|---|---|
| None. An ack that crossed the accusation was ignored, so its sender died 1.2 s later. | 60 of 60 |
| The first such ack postpones the verdict by 3.25 s | 12 of 60 |
| **A heartbeat also ends the probe that its absence started** | 0 of 260 |

Those changes gained nothing with real processes, so we logged the gaps between each member's packets. The loop read up to 1,024 packets before it
sent any, and a starved member could spend all its time slices on that, for up to 27 s. These are totals of five runs of 30 s with 50 ms slices,
each with 8 of 160 gateways starved on four cores:

| Build | Silences of about 6 s or more | False deaths |
|---|---|---|
| Before | Not logged | 21 |
| Both changes | 29, in the second set | 22, and 12 in a second set |
| **The loop also sends after every 8 packets** | 1 | 11 |
| Every ack and heartbeat also postpones the verdict, up to 8 s (not kept) | 3 | 13 |

The long silences are gone, but the deaths differ by no more than their noise. For a while the scenario was eased to 300 ms, which fixed nothing.
[gossip-starvation.md](gossip-starvation.md) has the cause of the rest, and the scenario is back at 50 ms.
