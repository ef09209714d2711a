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

`go test ./internal/swim -v -run DetectionTime -args -members N`; one-way delay 0.5 to 2.5 ms.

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
