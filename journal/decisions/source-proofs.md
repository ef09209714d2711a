# Proofs that a source holds this cluster's history

## Problem

One voter was restarted on a directory that `restore` had built from another cluster. A new gateway and a new follower then
answered leader reads with that cluster's events. Reading the code showed that this was one of many paths:

| Path | What was checked | What passed |
|---|---|---|
| A range of history | The cluster ID; the chain inside the range; the reply's tip, if that index was in memory | Any range of a copy of the cluster |
| Catch-up | That the batches follow the voter's log, up to the highest tip of any source | Everything, for an empty voter. A longer copy even set the target. |
| The feed | That the batches follow the follower's tip | A copy that forked at that tip, for up to a second |
| A voter's own reads | The leader's tip, if that index was in memory | A voter whose forked log was longer than the leader's |
| Checkpoint copy, and freeing a full disk | The cluster ID | A copy's index, and its opinion of what is archived |
| The uplink | The cluster ID, then the highest term | A copy's leader with one more election |
| A voter's address | Gossip | The first process that claimed the name |
| A new member's cluster | The first announcement with a leader | Whichever seed answered first |
| A Go client's appends | The cluster ID | A copy's gateway |

A copy of the data directories has the same cluster ID, names and credentials. Only the checksums differ, and only after the fork.

## Batches

A checksum covers the whole log before it. A source that holds one batch that this cluster committed therefore holds only this
cluster's batches up to it. Each request has such an **anchor**: the member's own tip, or for a catch-up the commit position of
Raft's leader or of a trusted voter.

| Option | Cost | Result |
|---|---|---|
| Verify each range forward to the anchor | Reads the rest of the log for one old event | Rejected |
| Read history only from the leader | The leader's link | Rejected |
| Compare the replies of a majority | Three times the traffic | Rejected |
| Let only sources check themselves | None | Not enough: a running copy confirms itself. It is kept as a second defence. |
| A source proves the anchor, once for each connection | One exchange with one batch, and none if the reply's tip is in memory | Chosen. It needs no new frame, so it works with v0.1.0. |

The proof belongs to the connection and has an index. Trusting a proven source for good was tempting, but a source can
share today's anchor and fork after it. A proof reaches the tip of its time, so a replay or a catch-up pays once for each connection.

A source that is behind the anchor cannot show it. It may still hold the only intact copy of a range, so its own tip is compared with
the member's disk, or with a source that has shown the anchor. That step also exposes a copy that is shorter than this log.

A feed is checked at its first position. If that is ahead of the follower, the parent must hold a tip that the leader has announced or
confirmed. Withholding the feed's batches until they reach that tip would need no second connection, but a new parent
has 200 ms to qualify, and the backlog can be the whole tail. Serving only confirmed batches would add a round trip to the leader to every event's lag.

A source with a mismatch is skipped for 10 s, and named in the status until it restarts or proves itself. The first version kept the
warning for ten minutes after the directory had been corrected, because an idle gateway never asks again.

### A parent that forks after its proof

Checking only a feed's first position was wrong, and an independent audit showed it. One of eight followers had a copy's address in `--join`. While the voters were
stopped it followed that copy, and its seven descendants served the copy's events over feeds that they had proven earlier.

| Option | Result |
|---|---|
| Prove every frame | Two round trips for each frame and hop |
| Prove the first batch of each term | A copy can first commit old-term batches that the original later truncates, and a frame can end among them. |
| A parent closes its feeds when its leader changes | A parent that follows the copy but has not reached the fork passes the new proof. |
| The parent names its leader, and frames need a proof only while that differs from the child's | Chosen. Relays already compare that hash. It costs one frame of 8 bytes for each leader. |

### Cost

A replay and a catch-up of 720 MB each, from three voters' memory in one process, ran nine times with v0.1.0 and nine times with proofs, on a busy machine.

| Median (range) | v0.1.0 | With proofs |
|---|---|---|
| Replay, CPU ms for each MB | 1.83 (1.52 to 2.05) | 1.81 (1.49 to 1.98) |
| Catch-up, CPU ms for each MB | 1.20 (1.15 to 1.36) | 1.22 (1.11 to 1.34) |
| Exchanges for each MB | 3.84 and 3.86 | 3.84 |

That log was idle, so every reply's tip was its own proof. A test counts the other case: one extra read for 299 requests on one connection.
The one cost that we found was by reading: each request of a catch-up took its anchor under the consensus mutex, and so waited for installs. The anchor now advances with each install.

## Leaders

A member admits a voter's announcements only after that voter has returned the member's anchor. The request is sent when the connection
opens, and the voter answers once it has committed that index. Asking at the first announcement of a new leader would have put
hundreds of requests on the failover's path.

The anchor does not suffice. A copy of an idle cluster contains it, and looks like a legitimate successor. So members dial the addresses
that the leader's replica has for its voters. When two processes share a host name, a member redials the one that denies the leadership that the other voters report.

The first version tried gossip's addresses after 2 s without a leader, to find a cluster that had moved as a whole. That let a member follow a running
copy during an outage of its own cluster. Moving all directories and copying them are the same operation to the voters, so no proof separates them; only
the operator knows, and `--join` is where the operator says it. A member without a leader now asks those addresses again, every 2 to 8 s, and a voter asks its own replica.
Any voter that remains announces a takeover, so the cost is a restart of members that reach no voter and no seed.

A relay must once have had the same leader as its user, by term, name and address, which its pongs carry as a hash. Comparing on every pong would cause
600 bypasses at each election, and the relay's own later leaders pass the checks above.

## Seeds

A new member has no anchor. It asks its seeds for their cluster ID, leader and commit position, and follows the most. It does so before
it gossips, because one exchange with each of two clusters merges their member lists for everyone.

The first version removed the seeds that disagreed. A test with five own and two foreign seeds still joined the wrong cluster: one foreign
seed had not been counted, and so stayed. Now every seed must pass the check before its first exchange. The same test showed that a seed's
cached answer could lack a leader for a second after an election, which would have left the decision to a running copy.

## Clients

A reader already compared its highest batch on each new connection. A producer has no checksum, but it has a receipt. It looks up
its last request ID, and only if the new server follows another leader than the last one did. Doing so on every connection would send
each reconnect storm to the leader's index.

A member that follows a copy stays alive in the original's gossip. An audit found that correct gateways recommended such a follower, and 7 of 10 Kafka consumers read the copy's events.

| Option | Result |
|---|---|
| Omit the sources whose proofs have failed | A member knows only those that it has read from. |
| Put the voters' addresses in each gossip record | A new record format, which v0.1.0 cannot read |
| The leader announces the members that are not connected to it | No help while the original has no leader, which is when a member follows a copy |
| Compare the voters that both members dial, at the time of use | Chosen. The Go client has them in its discovery. For Kafka clients, the member asks the few brokers that it is about to name. |

The first version compared the dialed addresses. Those include the seeds' suggestions, so the forked follower matched again after a few elections. It also refused every server
after three voters had moved one at a time. Members now report the announced addresses, with the earlier ones that led to them.

Two more findings concerned the anchor. A voter on a fork's directory announced its own commit, first without a leader and then while naming the real one. Members took that as their anchor, and rejected
their own cluster until a restart. Only a leader's own commit counts now.

## What remains

- A member that starts while none of its seeds has a leader has only gossip's addresses, which may be a copy's.
- A member whose only running seeds are foreign joins that cluster.
- Gossip does not separate two running copies once a member of v0.1.0 has joined both. A relay of v0.1.0 names no leader, so one in the copy
  can store an event there too. Its user rejects that receipt and resends directly.
