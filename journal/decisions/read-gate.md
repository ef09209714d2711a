# A backlog waits in the sockets, oldest first

## Problem

At 700,000 appends a second, a pause of 900 ms leaves 540 MB of appends, and the leader's queue has 128 MiB. Members send that backlog during the pause, and the credit follows only from stored appends, so it reacts a whole queue later.
The leader decoded up to 1,500,000 appends a second and refused most of them. A refusal frees the sender's credit, so more followed. Goodput stayed below the offered rate for five to ten seconds.

## Options

Five voters and 15 hosts with 40 gateways each, as in [the tenfold load](../measurements/tenfold-load.md). Each row is one run on the same machines, and none was verified. The first figure is the second after the pause began.

| Option | Thousands stored in each second | The median host's p99 is under 200 ms after |
|---|---|---|
| Refusals, with a queue of 128 MiB | 145, 421, 452, 611, 646, 755, 766, 847, 921 | Not within 13 s |
| 256 MiB | 164, 527, 276, 389, 282, 453, 651, 684, 680 | Not within 10 s |
| 512 MiB | 196, 426, 235, 109, 419, 583, 302, 592, 636 | Not within 9 s |
| 256 MiB, and readers wait from half of it, oldest block first | 263, 581, 665, 713, 807, 851, 794, 796, 795 | 12 s |
| The same, and [frames wait longer for their lookups](leader-cpu.md#with-a-backlog) | 288, 774, 839, 930, 871, 747, 664, 713, 713 | 5 s |

**Wrong guess:** that a larger queue would absorb the pause. Each doubling made it worse. The queue still overflowed, and more of its frames lost an append and were compressed again.

## Why waiting failed before

`4b48b75a` also let readers wait, and [was removed](../measurements/tenfold-load.md#a-collapse-once-the-leader-is-the-limit) because gateways left their relays. It admitted one block from each connection in turn, and any block after 100 ms.
A gateway without a relay then overtook the relays' backlogs. We believe that its short latency entered the leader's statement, so that the next gateway found its own relay too slow.
The gate now admits blocks by their send time, so every member sees the latency that the leader states.

A full queue that has not moved for 500 polls admits everything, because members then need refusals and the answers to their pings. It counts polls, since a clock would take the leader's own pause for such a stall.

## Two faults of the first version

The product keeps its queue of 128 MiB, and the gate closes at 72% of it.

- **The credit could not see the backlog.** After a stall it permits two thirds of the queue, and the gate first closed at five eighths. On a leader that had lost cores, the credit then limited nothing, and up to 200,000 appends a second expired in the sockets.
  The gate now closes above that share, and a backlog that reaches it ends the stall's allowance.
- **Gateways left relays that were only short of CPU time,** and resent a second of appends. They now wait for a pong longer by the leader's stated latency beyond 50 ms. In two alternating pairs of runs, the worst second after the pause had 22,000 and 16,000 duplicates, against 109,000 and 80,000.

On those noisier machines the median host's p99 was normal again in only one of eight runs with the gate, after 5 s, and in neither run without it. Recovery needs spare capacity, and their leader had little.

## Costs

- A query waits behind its member's blocks while the gate is closed.
- The leader's own clients do not pass it. Their backlog is bounded by the credit and the member's memory, as before.
- The simulator has no sockets, and does not run the gate. It decides only when a block is read. One verified run of 360,000 appends, with voters of 256 MiB and two pauses, had blocks waiting in it.
