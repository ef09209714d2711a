# A trim states what it removes

## Problem

At feature level 4 a trim recorded one offset. Which cursors it had passed, and where each partition started, were inferred from that. Testers found two losses and several wrong answers in those inferences (bugs 3001 to 3011).

## Decision

From level 5, one rule decides: **a reader loses events if and only if its partition's start rises above it.** The whole log counts as one partition.

- The record has the end of each partition's last removed event. The proposer finds those by reading batch summaries backwards from the new start, and decodes events only in batches of v0.3.0 and earlier.
  A partition without a later event needs no search.
- The state keeps each partition's four longest gaps of 16,384 events or more. A trim inside one needs no search either. Otherwise one sparse partition would make every trim of a retention read all that it removes.
- A trim sets a flag in the cursors that it passes. The flag shares the value's version byte, so no quota can refuse it, and any save clears it.
  Its absence therefore proves nothing. OffsetFetch raises only a cursor with another flag, which a write of 0 outside the Kafka API sets (bugs 3224 and 3225).
- A pass ends when its reader recovers. For a partition without an offset that is the group's next commit, and for a running group without any also its restart (bugs 3580 and 3581).
- A group's missing cursors are derived from its other cursors and its subscriptions. Only the proposer reads subscriptions, because they are compressed, and a group that joins during the trim might as well have joined after it.

## Options

| Option | Why not |
|---|---|
| Each batch links to its partitions' previous events | It adds work to every append, and says nothing about existing batches. |
| The state keeps only the gaps between a partition's events | It is unbounded, or inexact for the short gaps that a search finds at once. |
| A search without a time limit | A trim of years would read years of the archive, and could not pass a lost object or free a disk during an outage of the archive. |
| Running groups with a random ID and no commit also stop a retention | The manual advises such groups, and each start would need an admin to name the new ID. Other groups without a commit do stop it (bug 3440). |

## What remains

The search takes at most a third of the request's timeout, and the record at most 64 KiB. A partition that either limit leaves out starts too high. No cursor is then passed unnamed, and no loss goes unreported.
But a reader without a cursor is told of a loss that it did not have if it stands at the start of a gap that is longer than the searched range, has an unread event after it, and is not among the four longest since level 5.
A bounded state cannot have every gap, so the only complete answer is to read the range, which `trim --timeout` permits.
