# What a voter's death costs the other members

## Problem

At peak load on one machine, `voter-killed` raised other producers' p99 by factors of 2.64, 1.19 and 4.21; the limit is 1.5.
600 gateways share 13 CPUs that are 80% busy, which leaves each about 4 ms of CPU a second. A wake-up costs about 100 µs, and a
death caused about twenty in 250 ms.

## Changes

| Each member's work | Before | Now |
|---|---|---|
| Gossip packets received, and timers | 12 and 4, in rounds 50 ms apart | 6 and 2, in rounds 150 ms apart |
| Redials of the dead voter in 2 s | 3, the first at the peak of the gossip | 1, after 1 to 2 s |
| A log record of the closed connection | 1 | None, unless the voter is needed or stalled |
| Endpoint lists rebuilt | Those of all roles | That of the voters |
| Timers to verify a silent member's death | 7 | 5 |

Six packets miss one member in 400. Each member's next heartbeat now carries its new records to five more peers, which needs no packet.
A restarted voter is still redialed at once, on its gossip or its election. So a restart is now published even where it overtook the death.

## Results

In virtual time with 635 members, 99% list a killed member after 280 ms instead of 220. That delay made 3 of 60 seeds of
`TestPacketLossCausesNoSuspicion` miss the 5 s limit; the slowest had been 5.00 s. An expected verdict is therefore verified with
4 pings in 200 ms instead of 3 in 300 ms, and the slowest seed takes 4.96 s. Without loss it is 4.68 s, as before.

One run of `quorlog-chaos run --peak voter-killed` gave a ratio of 0.77, and 99% listed the death within 334 ms. The changes were not
measured separately. The first control window was slow, which lowers that ratio (control p99: 38 ms). The timeline still shows each kill:
for about 200 ms the median rises from 7 to 11 ms, and p99 from about 15 ms to between 26 and 43 ms.

A second run **missed, with 5.36**. Its first kill was followed by 0.8 s with a p99 of up to 246 ms. Latency had begun to rise in the
100 ms before that kill, and the cause is not established. In the other four kills, no interval of 100 ms had a p99 above 23 ms (control: 22 ms).

The voter's return costs more, and the scenario does not count it: for a second the median is 12 to 30 ms. In that second 630 members
connect, the voter catches up, and the scenario checks that every member is ready.

| Other scenarios at peak load | Each run | Limit |
|---|---|---|
| `voter-paused`: p99 ratio; listed dead | 1.26; 4.45 s | 1.5; 5 s |
| `leader-killed`: gap | 40 ms | 150 ms |
| `rolling-restart`: gap | **55**, 16, 14 ms; before these changes 21, 46 ms | 50 ms |
