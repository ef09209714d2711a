# Measuring failure detection and catch-up

## Reading gossip's verdicts

Polling 635 member lists moves 403,225 entries a round (derived), which would load the cluster during a measurement
of under a second. The figures come from the members' logs after the run. An accuser always logs its verdict, so false
verdicts are counted in every scenario. Only the scenarios that time dissemination use `--log-level debug`.

## Fitting 30 GB of history

Five copies need 150 GB, and peak load takes over 11 minutes to produce one (derived). The log is built once with the
production storage and index code, and is hard-linked. The lagging voter's copy and the live load would still fill a 75 GB
disk, so sealed segments are also linked during the run. One in eight is not: otherwise the final verification would read
nothing that the lagging voter wrote.

A packet between two capped members counted only against its sender, so a receiver with three sources could have
exceeded its cap. Packets to the lagging voter count against that voter.

## First results

One run each with 10 members and 2,000 appends a second, at the lowest priority on four cores of a busy machine.

| Fault | Elections | Gap (ms) |
|---|---|---|
| Leader's fsync stalls; its disk hangs | 0; 1 | 26; 41 |
| Leader paused for 900 ms; permanently | 0; 1 | 925; 1,157 |
| Leader killed; its host vanishes; its links drop | 1 each | 25; 329; 320 |
| Leader cannot receive; cannot send | 1 each | 539; 314 |
| SIGTERM; rolling restart | | 18; 49 |

A killed member was listed as dead in 36 to 53 ms, and a paused or silent one in 4.0 to 4.4 s.

Two p99 ratios missed 1.5, while the machine's five-minute load average was about 130, so their cause is not established:

- A paused gateway gave 2.01, and then a median of 1.29 and a worst of 4.14 in three more runs.
- Catch-up gave 1.15 with 100 MB of history, at 97% of the spare rate. With 800 MB and 8,000 appends a second it gave 4.23, at 72%.

## A gateway that loses its link to the leader

Its producers wait 1,421 ms: 200 ms until it pings, and 1,200 ms for the answer. The timeout is unchanged. To a gateway,
a cut link and a paused leader look the same, so a timeout below 900 ms would make all 600 gateways resend their pending
appends through other voters in every tolerated pause. A shorter wait needs more evidence, such as another voter's
commit position advancing while the leader is silent. That has not been tried.

## A cheap cap

One HTB queue on the loopback interface put every packet of 635 members under one lock, and saturated the machine. Now lock-free filters
redirect only a capped address's packets through its own veth pair. In a profile of the leader, that costs about 5% of its CPU time.
A packet between two capped members now passes both caps.

Compressing batches in parallel, and merging the index beside the inserts, builds 2 GB of history (5.7 GB of events) in about 6 s.

## What another member's failure costs

`p99_ratio` compared one window with the 2 s before it, and one stall of 20 ms sets the p99 of 2 s. The fault is now repeated, and all
its windows are compared with control windows of the same length between them. A longer window would have diluted the onset.
Single runs at peak load:

| Scenario | p99 ratio | Note |
|---|---|---|
| `no-fault` | 1.33 | The noise that remains with 10 s on each side |
| `gateway-killed` | 1.05 | |
| `follower-paused` | 0.94 | |
| `voter-paused` | 1.77, 0.95 | The second while the host withheld CPU |
| `voter-killed` | 2.64, 1.19, 4.21 | All on a disturbed machine. The last two, without the redials below, had a control p99 of 588 and 99 ms. |

The timelines show a real cost: for 100 to 300 ms after each verdict, the median doubles or triples. Every member handles about twenty
packets and timers then, which is nothing on its own machine, but here 600 gateways share 13 CPUs that are 80% busy. A killed voter also
resets 630 connections, and gossip about it made every member redial it twice more. Those redials are gone; the gain is not measured.

Gossip to two peers in five rounds, instead of three in four, would lower the peak. It missed the 5 s limit in the virtual-time test.

## Faults of the current leader

`leader-pauses` and `leader-fsync-stalls` hit the first leader three times. A needless election still missed their target, but was counted
once, because the later faults then hit a follower. They now follow the leader. `leader-successor-pauses` covers a leader that has just been
elected and has only three other voters; it had one election and a gap of 921 ms with 10 members.
