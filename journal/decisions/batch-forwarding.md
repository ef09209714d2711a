# Should voters forward the leader's batches?

## Problem

The leader sends four copies of every batch, so its outgoing link fills first: at 54,000 random or 160,000 JSON appends a second on 1 Gbit/s.

## First attempt: pairs of equal messages

The commit "Let voters forward half of the leader's copies" has it, with simulator scripts. The leader pairs voters that are due the same
message, and sends it to one, which passes it on unchanged. Replies go straight to the leader, so the forwarding voter is only part of the network
and no safety rule changes. The leader and one pair are a majority, so one stalled forwarding voter stops no commit. A voter that misses a batch
gets its own copies for a second.

### Measurements

Five 8-core voters on separate virtual machines, each capped at 1 Gbit/s, on a tunnelled network. Four more machines each ran one gateway and
`quorlog bench --member-host HOST --producers 16 --duration 8s` at a quarter of the rate. p99 is the worst of the four, one figure a run. Every run verified.

| Load | Leader sends all: MB/s out; p99 ms | Forwarding: MB/s out; p99 ms |
|---|---|---|
| 70,000/s JSON | 54; 37.7, 21.4, 20.6 | 28; 29.0, 19.7, 21.1 |
| The same, one (forwarding) voter paused for 900 ms | 23.9, longest gap 23 ms | 24.2, longest gap 21 ms |
| The same, killed | 22.9, longest gap 27 ms | 19.6, longest gap 24 ms |
| 180,000/s JSON | 125; 300 | 80; 180 |
| 70,000/s that do not compress | 125; 5,592 (JSON with `--compression none`) | 117, 125, 83; 7,173, 6,126, 31.5 |
| The same, paused; killed | | 3,408; 6,167, both congested before the fault |

### Why it failed where it was needed

Two copies of incompressible peak load fit the link, and four do not. Any delay makes the leader fall back to direct copies. Those fill the link,
the voters drift apart, no two are due the same message, and the pairs never form again.

The first guess was that the leader's loss probe overtook slow forwarded batches. Probing only a voter that has made no progress while its forwarding
voter has was not enough: p99 was 72, 5,462 and 741 ms, and 2,397 and 840 ms with a pause and a kill. The table predates that change, and the commit includes it.

It worked only until the first disturbance, and was removed.

## Second attempt: forwarding from the forwarder's log

The leader keeps each voter's progress, as before. For a receiver it sends the forwarder only the header of the message, which names a range of the log. The forwarder adds those batches from its tail.
The two voters so need not be due the same message, a resend costs the leader one header, and no delay causes a third copy. A failed forwarder is replaced by the voter with the longest log,
whose direct copies start almost at the end.

We did not build forwarders that keep their receivers' progress. They would save the headers, but need a second window, rewind and loss probe, and each reply at two voters.

### In the simulator

`go test ./internal/testing/sim -run Experiments -v -faults 'none|forwarder|receiver|leader-killed' -seeds 16 -event-bytes 16000 -warm-up 2s -duration 4s -link-copies 3.1 -fan-out direct`.
Peak load on 1 Gbit/s has the same 3.1 copies. Each cell is the worst wait in ms: the median and the maximum of the seeds.

| Links | Fault | Never forward | Always | During a congestion |
|---|---|---|---|---|
| 3.1 copies | None | 1,840; 2,125, and growing | 21; 29 | 20; 30 |
| | A forwarder is killed | 1,803; 2,046 | 22; 42 | 22; 41 |
| | It sends 50 ms late | 1,855; 2,140 | 43; 55 | 40; 51 |
| | It pauses for 900 ms | 1,841; 2,125 | 115; 127 | 114; 137 |
| | Both pause | 1,840; 2,124 | 223; 264 | 223; 263 |
| | A receiver pauses | 1,840; 2,124 | 112; 137 | 110; 136 |
| | One forwarder reaches no receiver | 1,855; 2,895 | 105; 119 | 101; 115 |
| | The leader is killed | 1,791; 2,061 | 30; 65 | 45; 73 |
| | The first 2 s of the load (p99) | 650; 818 | 15; 23 | 120; 186 |
| No limit | None (p99) | | 3.9; 4.0 | 3.7; 3.8 |
| | Two voters pause | | 115; 127 | 5.0; 5.6 |

**We forward only during a congestion.** Forwarding always would save the 100 ms of its detection. But every cluster would pay a hop in its p99, and a stall when both forwarders pause.

A new leader continues the congestion. When it had to detect it again, a killed leader cost 137; 203 ms in 8 seeds.

### On separate machines

[Performance](../measurements/released-versions.md#voters-on-1-gbits) has the method and the three runs with pauses. The network is tunnelled, speeds vary between runs, and percentiles come from buckets that are 9% wide.
Without their first second or two, those runs had a p99 of 60, 60 and 46 ms. These runs had no pause, and no append failed:

| Load | The leader sends, MB/s | p99; worst wait, ms |
|---|---|---|
| 70,000/s JSON, which caused no forwarding | 56 | 39; 101, then 18; 93, then 21; 66 |
| The same on v0.1.0, alternately | 56 | 78; 1,483, then 21; 78, then 25; 110 |
| 70,000/s random. The leader is killed, and by a race in our script its successor too | 84 | 120; 240 |
| 60,000/s random, with one voter of v0.1.0 | 107 | 55; 101 |

On one 8-core machine, `leader-small-link --rate 20000` had one transfer in each of three alternating runs. Its worst wait was 1,548, 1,540 and 1,952 ms before, and 1,055, 1,094 and 967 ms with forwarding.

### What failed

- **We forgot the followers.** The first version held without them. With eight follower hosts, each voter sent two feeds, so a forwarder sent three copies and filled its link.
  The first pause moved more feeds to it, and p99 reached 10 s. One feed for each voter would still give a forwarder three copies during a pause (derived).
  The leader now announces the congestion, and two hosts subscribe to voters, each to its own half of them. Thirty hosts are then four hops from a voter instead of three.
- **A lighter trial caused a transfer among equal links.** A [slow leader](slow-leader.md)'s successor must carry only as many copies as the leader sends. But the backlog from before the congestion has four,
  and counting it as two halved the trial's load. With links of 1.5 copies, one of four seeds transferred. That backlog now counts four times.
- **With equal links of 0.7 copies, 12 of 48 seeds still transferred.** Our first guess was that large commits made the measured rate too low, but adding one commit to it changed nothing.
  The trial did fill the link. By its second attempt, however, the candidate's fitted limit had risen from 20 ms to over 200 ms, probably through the forwarders' bursts. Later attempts now keep the first limit.
- **The fault scenario collapsed at 2,000 appends a second.** We derive that the headers, with one event in a batch, fill such a small link. It now runs at 30,000.

### Limits

- A congestion ends after five minutes, because only sending four copies shows whether they fit. Under a lasting peak, that repeats the detection.
- With equal links of 0.7 copies, which is three times their capacity, 2 of 48 seeds transfer once. None did without forwarding, or on nine sizes from 1 to 4 copies.
- A leader that is late, or short of CPU, can pass for congested. That costs what forwarding always would, for up to five minutes.
- Appends wait up to about 100 ms some seconds after a pause. We believe that the forwarder then sends the returning voter up to 16 MiB at once.
