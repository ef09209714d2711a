# The feed tree and what a reader may see

All figures here are derived, not measured.

## Problem

Thirty copies of peak load (37 MB/s) are 1.1 GB/s. That fits neither the leader's link nor, at
275 MB/s each, the other voters'. The tree must form with no coordinator, from membership views
that may differ, and cost almost nothing while the log is idle.

## Shape

The first followers by name take one voter each, and every follower feeds up to five more. With
five voters, 30 followers are at most two hops from a voter, and no voter sends more than two
copies. A follower subscribes only to followers with lower names, so no combination of views has
a cycle. Roots are assigned over all voters, the leader included and then skipped, so an election
moves at most two subscriptions.

History requests cannot form a cycle either: a source answers from its own memory and disk only,
and the requester tries the next source.

## Detecting a bad parent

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
