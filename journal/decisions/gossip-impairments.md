# Gossip: members that are alive but impaired

## Problem

A late, lossy or starved member answers every probe, so no view named it. A member whose UDP was blocked was declared dead, although it served appends, and nothing named the cause.

## Who measures

| Option | Judgement |
|---|---|
| The observers, from heartbeats | Not built. One-way heartbeats show no delay that was there from the start. One bad link looks like a bad member, so five reports must be gossiped and combined. |
| **The member itself, from its random probes** | Its samples cross different links, so their median is its own property. One report suffices, and an idle member sends no further packet. |

The peers' values travel in a field of the heartbeat that v0.1.0 ignores, which raised idle traffic from 571 to 591 bytes a second in virtual time.
One random probe in 3 s is too few, so a bad sample raises the rate to four a second. A finding must last 5 s, so that the peers have measured a fault that they share.

`go test ./internal/detect/swim -run 'ImpairedMember|SharedFault' -v`, 30 members in virtual time, seed 1:

| Fault of one member | Listed by all after | Withdrawn after |
|---|---|---|
| Sends 50 ms late | 9.1 s | 1.9 s |
| Loses 20% each way | 11 s | 13 s |
| Is paused for half of each 730 ms | 6.3 s | |
| No UDP | 6.9 s | 0.4 s |

100 ms of delay or 5% loss for everyone, one late link and one cut link name nobody in two minutes.
The price of so few samples is that a loss of 3% is below the limit, and so is starvation in slices under 50 ms. Voters and gateways find such faults in their own traffic, and report them as `slow`.

## How a report travels

In the member's record, each change would need a new incarnation, make the digests differ and cause state exchanges, and only the member itself could write it.
Reports are therefore leases in a packet kind of their own. Each costs every member four packets, and again every 20 s.

## Blocked UDP

A probe's last attempt also starts a state exchange, which v0.1.0 answers too. If only that succeeds, Lifeguard's nacks show the side: a prober that its relays answer has working UDP.
The accuser of a suspect repeats the exchange every second, because a first dial may have met a pause. Starved members are spared the handshakes.
A probe that succeeded over TCP delays the next by 3 s, which bounds the dials in a cluster without any UDP, and delays the detection of such a member's silence by as much.
