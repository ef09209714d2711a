# Where relays belong on 40 and on 200 hosts

## Problem

With producers on their own machines, v0.1.0 had a p99 of 1.9 times the bare commit path's when gateways shared 40 hosts, and 3.8 times on 200 hosts.
The first 2 s of a sudden peak there had 413 ms. We blamed the fourth round trip, through a relay on another host, and tried to remove it or to move it to the voters.
Both lost. The one change that stays connects to such a relay before the peak.

## Method

Five 8-core voters, ten 4-core machines with 900 Go clients each, and 600 gateways and 30 followers on 40 hosts of 4 cores or 200 of 2. TLS, JSON events, no tailing readers.
Each run had a new cluster and 6 to 23 s of load, which all generators began together. "Steady" omits the first 2 s. Every run was verified, and no append failed.

Traffic crosses tunnels that use the machines' CPUs, and single machines lost up to half of their cores to their hypervisors. For the 200 hosts, the voters were the five of seven
machines that lost least in a 4 s test, and the producers' machines ten of thirteen. No other machine was selected.

The commit "Switch routing variants each second and time each hop" (`25e30fb`) has the instruments. It was measured on top of `7d2cad9`. A run with several variants gives each
three separate seconds, without their first 200 ms. Follower lag is the age of a follower's newest event, polled every 20 ms, above the lowest age in the run. It so includes
stalls of the commit, and covers the first 2 s. The bare path ran between the runs, on the same voters; its figure is the median of four generators. All times are in ms.

## 200 hosts

| Design | Steady p50 | Steady p99 | p99 of the first 2 s | Follower lag p99 |
|---|---|---|---|---|
| v0.1.0: 24 relays, dialed when the leader is busy | 23, 15, 14 | 61, 54, 33 | 182, 230, 179 | 148, 194, 148 |
| The same at `7d2cad9` | 22 | 48 | 208 | 168 |
| A relay on each host, which writes every 8 ms once the leader is busy | 53, 41, 40 | 96, 71, 63 | 284, 225, 169 | 249, 229, 193 |
| The bare path, between those runs | 9, 8, 12, 10 | 29, 24, 141, 28 | | |
| A relay on each host, which writes every 15 ms from the start | 22 | 63 | 102 | 76 |
| 48 relays, connected early, which write every 4 ms | 18, 17 | 43, 37 | 82, 87 | 57, not recorded |
| **24 relays, connected early** | 16, 13, 14 | 36, 30, 35 | 73, 73, 64 | 47, 36, 37 |
| The bare path, between those runs | 6 | 21 | | |

The second group ran 15 minutes after the first, and did not alternate with v0.1.0. Connecting early cannot change the steady state, so that difference is the machines':
in the run with 61 ms the leader lost 2.1 cores.

The third row is the commit "Keep relays on their users' host, and share the leader's small writes" (`23cc0e4`). The leader sent 21,000 to 27,000 packets a second, against 10,000 to 19,000
with 24 relays, and that is about where its tunnel saturates. A killed leader also cost more: a worst wait of 680 against 240, in one run each.

Hosts' relays that sent through the four other voters had a p50 of 24 and a p99 of 66, and through all five 22 and 60. That run is weak evidence: its variants with short flush
intervals delayed a leader that was losing two cores so much that it transferred leadership as slow. It also fed all 30 followers from the voters, and those stalls hide any effect on the lag.

## 40 hosts

| Design, at 70,000/s | Steady p50 | Steady p99 |
|---|---|---|
| v0.1.0; the same at `7d2cad9` | 15; 15 | 44; 67 |
| A relay on each host, two runs | 17, 14 | 45, 53 |
| The same with 3 or 8 writes within an append's latency, or unpaced | 18, 18, 22 | 46, 46, 52 |
| The same with a write every 4 or 6 ms | 14, 17 | 49, 56 |
| A relay on each host, and then one of the four other voters | 26 | 115 |
| Only the four other voters as relays | 32 | 143 |
| The same with 8 writes, and replies written in parallel | 29 | 142 |
| The bare path, three runs | 18, 6, 7 | 42, 21, 130 |

In the first row and the first run with variants, each follower also had a tailing reader on its host.

At 210,000/s, only a relay on each host was measured. Its p50 was 33 and 27, and its p99 178 and 160; writes every 3, 5 or 8 ms gave 163, 114 and 142. The bare path had 157.
In the second run, most hosts saw the leader answer with a p99 of 27 to 34, and their followers lagged by at most 153. Two hosts that lost 1.8 and 2.8 of their 4 cores saw 111 and 337,
and their followers lagged by 1,600 and 4,100. One host carries 2.5% of the appends, so the slowest sets the p99. No choice of relay avoids it: its producers would have to leave it.

## The cost of connecting early

Among 600 gateways, one that gets two appends within 50 ms now takes its relay even while the cluster is idle. That hop took 2 ms at the median at peak load; we did not measure it at low load.
Each relay also keeps about 24 idle connections. Clusters of up to 24 gateways are unchanged.

## Wrong guesses

- That the other voters are idle enough to relay. A quarter of all appends then depends on each of them, while a commit ignores the two slowest. One was losing 2.7 cores.
- That 40 machines with five host names each could stand for 200 hosts. A write every 8 ms had a p50 of 22 there, and 40 or more on real hosts. We infer that the tunnel merges the packets of one peer.
  With 15 names each, direct writes every 20 ms had 29 and 55, and 24 relays 17 and 73, which says as little about 600 real hosts.
- That a write budget could replace remote relays. The interval that the leader can bear, 15 ms, costs more than the hop.

Relays that are chosen by measured delay were not built. They would help when one of the 24 is on a starved host.
