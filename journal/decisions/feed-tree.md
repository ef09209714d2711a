# The feed tree and what a reader may see

The figures outside "Shape" are derived, not measured.

## Problem

Thirty copies of peak load (37 MB/s) are 1.1 GB/s. That fits neither the leader's link nor, at
275 MB/s each, the other voters'. The tree must form with no coordinator, from membership views
that may differ, and cost almost nothing while the log is idle.

## Shape

The first tree ignored hosts: the first five followers by name took one voter each, and each fed five more. Followers with adjacent names
often share a host, which then sent ten copies.

Now the first follower of a host by name is its **head**, and feeds up to five others there. Eight heads take the four voters that do not
lead, and each head feeds two more. Twenty-four hosts are within two hops of a voter, and on one machine the tree is the same as before.
A follower subscribes only to followers with lower names, so no combination of views has a cycle.

Single 8 s runs at peak load, with 30 followers on twenty 8-core hosts, and JSON events:

| Tree | Busiest host sends, MB/s | Follower lag p99, ms | Append p99 after the first second, ms |
|---|---|---|---|
| By name | 128 | 32 | 40 |
| By host | 27 | 19 | 38 |

We expected the appends to gain too, because the hosts that sent ten copies had been the slowest with 4 cores. With 8 they were not.

With random bytes the lag's median is 10 to 13 ms, but its p99 is 249 to 1,477 ms. In 12 s runs, one head on each voter, and so three hops, gave medians of 19 ms
and a p99 of 663 and 492 ms. Reno gave 9 and 663 ms. Frames 1 ms apart instead of 4 gave 6 and 164 ms once. That still misses 20 ms.
[Later runs](../measurements/latency-on-separate-machines.md) found the cause, and adopted 1 ms between hosts.

History requests cannot form a cycle either: a source answers from its own memory and disk only,
and the requester tries the next source.

## Detecting a bad parent

The fixed timeouts below were [later replaced](parent-selection.md) by the lag behind other sources.

| Option | Cost | Choice |
|---|---|---|
| A heartbeat every 50 ms | 1,200 wake-ups/s in an idle cluster, and a parent that is itself cut off still sends them | No |
| One position report 50 ms after the last batch | Nothing while idle; under load, 200 ms of silence is a failure | Yes |
| A confirmation with the leader each second, and when the feed becomes idle | 30 requests/s; also compares the checksum chain with the leader's | Yes: 400 ms behind a confirmed tip is a failure |

A better-ranked source is tried beside the current parent, and replaces it only after reporting a
current tip. Switching first would add 200 ms of lag at every retry of a paused member.

A parent streams from memory only. A child that is further behind skips to a tip that the leader
confirms, not to the parent's, because the chain cannot be verified across the gap.

## Readers

`feedplan.View.DecideRead` holds every rule. Two are easy to miss:

- An empty page after a wait needs a new confirmation, because the member may have been cut off
  during the wait.
- A process answers nothing before it has reached a tip confirmed after its start. That tip covers
  everything that its previous process showed, so no read position is stored.

A gateway's tip is the last confirmed one. It subscribes only while a reader waits, and for 2 s more.
