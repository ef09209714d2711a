# The Raft core and recovery from lost disks

## Problem

The log must survive two of five disks being emptied or silently rolled back, commit while the leader's own fsync stalls, and keep
history off the leader's link. An existing Raft library would have had its restart model, apply path, timers and catch-up all bypassed.
The choices below were made by reasoning and then checked in the simulator; none has a timing comparison.

## Choices

**The core never reads the disk.** It holds in memory every batch that is uncommitted or not yet durable, plus 16 MiB of committed ones.
A voter further behind is told to pull from other members. Committed batches are facts whoever supplies them, so installing them needs no
leader, and the same path serves catch-up, repair and recovery with no leader. The alternative, a storage interface called from the
protocol loop, puts disk latency in front of heartbeats.

**Logs are compared by chained checksum.** A voter that rejects an append reports its last batch and its commit position. The leader
continues from the first if it has it, and otherwise from the second, which always matches. That replaces the usual backward search with one round trip.

**Messages are built when they may leave.** A queue of messages that wait for fsync would send acknowledgements with a vector of
incarnations from before a fence. The core instead notes what is owed, and builds the message when the driver reports the sync.

**A new leader orders nothing until its first empty batch commits.** That costs one commit, about 2 ms, in each failover. In return the
sequencer never has to index another term's uncommitted batches or undo them on truncation.

**Stickiness applies to pre-votes only.** A real vote request exists only after a majority of pre-votes or a resignation. Ignoring it would not
save the leader, since the candidate's higher term deposes it anyway, and would turn one election into two.

**A transfer waits until everything proposed has committed, and then the leader resigns.** Letting the old leader continue until the
successor's term reaches it leaves appends with unknown outcomes.

**The driver is a mutex, not a goroutine.** Whichever goroutine has a message, a batch or a finished sync steps the core and then
writes to the sockets. A loop goroutine would add two hand-offs to each of the four steps of a commit.

## Wrong first designs

- *An attestation makes a voter verified at once.* A voter that had stored a new incarnation but not finished its fence would then run
  under a number that no majority knows. After a later wipe it could choose a lower one, and its old acknowledgements would never be cancelled.
  An attested voter therefore still asks and fences; it only counts itself towards a plain majority.
- *A recovering voter starts again when the holder of its target dies.* With one other voter down, asking again is impossible, although another
  peer may hold the target. It now copies from any peer that is far enough, and starts again only when the reachable voters suffice.
- *A founder keeps its bootstrap nonce on disk.* A disk rolled back to the first start could then complete bootstrap from delayed messages,
  and elect a leader with two voters that missed the first election. Every start before the first election draws a new nonce.

## Connections between voters

Heartbeats and votes have their own connection, apart from batches. TCP retransmits after 0.2, 0.6 and 1.4 s, so an outage of 900 ms would silence a connection
for longer than the 1.1 s pause allowance. `TCP_USER_TIMEOUT` ends it 250 ms after the first retransmission, and dials overlap at 25 ms because a lost SYN is repeated only after a second.
