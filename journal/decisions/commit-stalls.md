# A majority that answers but cannot commit

## Problem

In the [audit](../bugs/audit.md)'s stall of 220 s the leader reported a quorum for two minutes. Check-quorum counts heartbeat replies, and a voter sends those while it
lags, copies a checkpoint, or waits for a full or hung disk. Appends waited for their deadline, and then got `overloaded` or an unknown outcome.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Resign, as when no majority answers | No successor could commit either, so elections would repeat. Without a leader's heartbeats, a verified voter's catch-up is paced instead of urgent. |
| Keep the term, and announce no quorum | Members would drop their route to the leader. Leader reads, token checks and a recovering voter's copy of the replicated state use it too. |
| Count the voters that report a cause | It misses a hung `fdatasync`, and any cause that we have not thought of. |
| Time the oldest uncommitted batch | An idle cluster would look healthy, and its next 3 s of appends would end as unknown. |
| **Time how long no responsive majority has the next batch to commit, or the last one if all have committed** | Chosen |

The timeout is 3 s, for which a gateway also holds appends without a leader. The leader's own pauses do not count. Its sequencer then refuses new request IDs
as it does for full disks, whose code takes precedence, and heartbeats and announcements carry the state to every member's status.

Gateways still send each append to the leader. It alone can answer a duplicate or tell that an earlier copy may commit, and its first commit ends the refusals with no announcement.
A gateway would have retried `no_quorum` as a wrong route until the deadline, so it takes that answer as final once the stall is announced.

A second case appeared on the way: a leader that cannot commit its term's first batch reported no quorum, but the voters that followed it reported one, and so did `quorlog status`.

## Results

The fsync of three voters hung for 20 s, under 500 appends a second with retries. These are one gateway's answers, in three alternating runs on a busy machine:

| | `overloaded` | `no_quorum` | `outcome_unknown` | Longest gap, ms |
|---|---|---|---|---|
| Before | 41,978, 52,463, 68,747 | 0, 0, 0 | 4,207, 5,735, 4,852 | 20,002, 20,013, 20,002 |
| After | 0, 0, 0 | 56,409, 57,795, 53,973 | 4,232, 3,915, 4,371 | 20,012, 20,006, 20,001 |

Wrong guess: that unknown outcomes would become rare. An append that was ordered in the first 3 s may still commit, so each of its retries ends as unknown too.
New appends do not: the scenarios `commit-stall-fsync` and `commit-stall-catch-up` check that. In three runs of each, the leader named the voters and causes
3.0 to 3.1 s after the fault, and there was no election. `sim/commit_stall_test.go` also covers full disks, an idle cluster, and stalls that must cause no refusal.

## Limits

- A catch-up of 3 to 5 s that commits wait for now causes refusals, where it only delayed appends before.
- A leader that proposes nothing, because it rebuilds its index and has no successor, is not a stall by this definition. Its appends still expire as `overloaded`.
