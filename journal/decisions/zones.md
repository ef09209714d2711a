# Zones, and the leader's zone

## The problem

Members knew nothing of zones. Feeds, fetches and clients crossed them at random, the clients of a lost zone tried its hosts one timeout at a time, and gateways
a steady 140 ms from the leader failed `/readyz`, so their region's load balancer refused everything (hang-1181).

## Carrying the zone in gossip

A gossip record has no room for an extension: v0.3.0 decodes records up to the end of the packet, encodes them again when it forwards them, and checks a signature over the profile.

| Option | Result |
|---|---|
| A fragment in the HTTP URL | Old members forward and verify it, but also list it in `/v1/members`, where scripts append paths to the URL. |
| A report, like an impairment | Reports expire, so every member would renew one for ever, and the table holds only 2,048. |
| A flag in the role byte, from feature level 4 | Chosen. No old member remains at that level. A starting member announces itself twice, because it learns the level after it has joined. |

`service.Endpoint` did not get the zone. Endpoints are compared with `==` and used as keys, and those from assignments have no zone.

## Uses

- **The feed.** Each zone runs the existing tree on its own members. Followers still rank only lower names, so views that differ make no cycle. A zone with one voter has
  one root, so it takes one copy from outside when that voter leads. With two roots, as for each voter in the single tree, it would take two.
- **Clients.** One silent gateway does not show whether its host or its zone is down. Leaving the zone at once would move every failed host's clients out of it.
  So the client tries its own zone, and the first timeout there defers the zone's other candidates. It learns its configured servers' zones in the discovery.
  It takes no zone from a voter, because all clients may list the same voters first.
- **Slowness.** The leader compares a gateway with its zone's median. In gossip a member times only round trips within its zone, so peers in other zones remain comparable.
  A zone that is slow as a whole is no longer reported; its load balancer has no other gateways to use anyway.
- **Bytes between zones.** A connection adds to an atomic counter for each write, and the peer's zone is looked up when the metric is read. The zone may be unknown at the handshake.

## The leader's zone

`leader-zones` is a replicated setting, because voters with different flags would pass leadership back and forth.

The preference shares the slow leader's policy, which would otherwise undo it: a preferred voter far from the majority is "slow", and would lead for 2 s in every five minutes.
Delay is therefore no evidence in favour of a less preferred voter. Pauses and loss still are. Elections ignore the preference: the preferred successor is the likeliest to have
failed with the leader, and may have the shorter log. The transfer follows after 5 s.

## Measurements

All runs are with TLS and default Go clients, on the write path before blocks. No run that finished had a failed append, a needless election or a false death.

| Scenario and size | Worst wait before the fault, ms | Result |
|---|---|---|
| `zone-vanishes`, 60 gateways at 5,000/s on 6 CPUs, three runs | 102 in the median, 134 at worst | +328 ms in the median and +475 at worst; +180 and +233 where the gateway survives. 270 dials for 213 moves. The p99 after 5 s was 32 ms, and 105 at worst. |
| `zone-vanishes` at peak load on 32 cores, three runs | 351; 24,235; 264 | +10,940; not measurable; +2,567 ms. 11,000 to 18,600 dials for 3,200 moves. |
| `rolling-restart-all`, 60 gateways at 5,000/s on 6 CPUs, one run | 65 | Worst wait 544 ms, and every client ended on its gateway. 1,662 dials for 1,422 moves. With returns during the drain it was 598 ms and 2,912 dials. |
| `rolling-restart-all` at peak load on 32 cores, three runs | Unknown | None finished within 130 s. Two stopped at the first 158 members, whose readiness the scenario then polled one at a time. |
| The same with 100 gateways at 10,000/s on 6 CPUs, one run | Unknown | It did not finish within 100 s. |

The targets at peak load are therefore not met. That machine was nearly saturated before the fault: its p99 was 145 ms or more, and in the second run its host withheld 205 CPU seconds.
The dials suggest that late pings made the surviving gateways' clients compare servers, which adds handshakes. That was not profiled, and no run compares these with v0.3.0 on one machine.
