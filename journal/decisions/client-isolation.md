# Isolation from one client that waits, resends or scans

## The problem

Four load tests put one odd client beside well-behaved producers. In each, work that waits or scans shared a limit with work that does not.

| The odd client | What was shared | What others saw |
|---|---|---|
| 40 appends of 1 MB whose `after` is missing | The leader's 32 MiB of held appends, first come, first served | Every pipeline that waited for a lookup or an earlier line was refused |
| 5 uploads whose first `after` is missing | The gateway's window of unanswered copies | `overloaded` on that gateway |
| 10 producers that resend archived backlogs | One queue of lookups, its 1,024 slots and its 256 workers | Waits of seconds; the resends themselves got 100 appends/s |
| 16 filtered scans on the leader | Its two threads | A median append of 63 ms instead of 2 ms |

The new figures are from one machine with a load average near 100 on 32 cores, with the leader on two cores that other programs used too.
Most are single runs. Counts, refusals and CPU time are reliable; a p99 varied between 2 and 60 ms without any odd client.

## The changes, and what each gains

| Change | Test that isolates it | Before | After |
|---|---|---|---|
| Held appends have their own limit, which evicts the sender with the most bytes × age | 40 × 1 MB through another gateway | Refusals | 0 of 80,000 lines refused |
| A gateway's window omits overtaken copies, and applies only while replies are late | 5 waiting uploads | Refusals | 0 of 1,600 appends refused |
| One read of the archive completes all lookups of its batch, outside the shared slots | 100,000 resends, every 100th event for each producer, store latency 50 ms | 100/s | 36,000/s, no refusal |
| Local reads use the same queue, and a half-full directory cache admits one batch in eight | 200,000 resends of 1,000,000 in random order, cache of 1 MiB | 17,000/s | 50,000/s |
| A voter paces reads of old events while events commit | 16 scans: median append; the leader's CPU in 3 s (2.2 s without scans) | 63 ms; 6.0 s | 2.6 ms; 2.0 s |

Three changes have only unit tests, and no figure of their own: lookups are served round-robin among chains; the leader's overload detector ignores
overtaken appends; and the client reads from a follower when its server is a voter. The two parts of the fourth row were not timed separately.

## Options that were rejected by reasoning

- **Evict the oldest held append.** That is the start of a chain, without which the rest cannot advance.
- **A fixed quota for each sender.** The leader knows chains and not clients, and one producer may need the whole limit after a failover.
- **A frame in which the leader names the held copies.** It is exact, but needs a wire version and a callback through every appender. The leader stores
  the other appends in arrival order, so a later stored one proves the same. That proof comes only with the next stored append, which is why the window also
  waits for a late reply.
- **Separate windows for appends with and without `after`.** Every pipelined append has an `after`, so producers would still share a window with the odd client.
- **The content hash in the index.** It would avoid the read of the batch, but only the stored request ID makes a hit exact, and the format would change.
- **All followers before the configured voters.** Where discovered addresses are unreachable, a read would wait for 16 connection attempts. One is tried.

## What surprised us

For local resends, the read was not the largest cost. Building the cached directory of the batch took 37% of the leader's CPU, and reading files 16%. In random order
that directory was evicted before its next use.

## Costs, and what remains

The [background scheduler](background-scheduler.md) has since replaced the fixed rate of scans, and paces lookups.

- Grouping gains as much as queued lookups share batches. Random resends from a log of billions share none, and each still reads a batch.
- Lookups are not paced. While resends saturate a leader with two cores, others are not refused, but their median append took 20 ms instead of 3 ms.
- While events commit, a voter serves old events at 48 MiB/s for each thread: a scan of 32 MiB took 355 ms instead of 37 ms. The rate is a constant, not fitted to
  commit latency, and separate from the [pacing of history between members](history-pacing.md).
- Appends without a chain count as one sender, and a client that spreads small appends over thousands of chains counts as thousands.
- The client library no longer allocates a ballast, because the heap belongs to its user. By [read-throughput](../measurements/read-throughput.md), a small program that only replays
  loses 30 to 65% of its rate unless it raises `GOGC`. The CLI keeps the ballast.
