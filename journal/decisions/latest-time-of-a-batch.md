# Reads by time while clocks disagree

**Problem.** With two voters down, the readings -50, 0, 0 and 0, +50, +50 differ only by the true time. The leader takes the lower one, because a timestamp that is too high cannot be undone, and so `since` missed new events
(limit-5). A single voter followed a step of a week, and its timestamps then stood still for a week (limit-7). Holding such a step back has the first problem if the step was a correction.

No choice of the timestamp is right in both cases, so that part is a limit. The miss is avoidable.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Stop appends until the clocks agree | One wrong clock would stop a bare majority. |
| Refuse a read whose time is in doubt | Never wrong, but `tail --since` fails for as long as the voters are down, also when the timestamps are right. |
| Commit the ranges in doubt to the replicated state | Every read by time would need the leader, and the list would need a bound. |
| Use the higher time for `since` and `until` alike | Periods stay disjoint, but `until` then misses events when two clocks are ahead. |
| Each batch in doubt records its latest possible time, and `since` starts early enough | Chosen. No period misses an event, and two can overlap. |

The latest time is the lowest that a majority of the clocks has not passed. It was first the upper median of the readings, so that one fast clock would widen no read, but that [missed events](../bugs/audit-of-local-fixes.md) beside two slow ones.
It takes 19 bytes in the directory of a batch, or 30 without topics, and only while it exceeds the timestamp by over 2 s. Older clients skip the entry.

The true time never decreases. One batch whose latest time is before `since` therefore clears all earlier ones, and a read normally inspects only the batch before its start. The member caches that result,
because a waiting tail asks every second. Otherwise the search doubles backward and bisects: at most 20 reads for 200 batches in the test. Subtracting the spread from `since` would be simpler, but also returns events from before the disagreement.

## A single voter

It compares its wall clock with `CLOCK_BOOTTIME`, which counts a suspension, so a laptop that wakes needs nothing. The earlier rule used Go's monotonic clock, and so had to trust steps of up to 30 days.

| After a forward step of over a minute | Verdict |
|---|---|
| Follow it after 10 minutes | The earlier rule. A clock that stays wrong longer still freezes the log's time. |
| Approach it at twice the speed | A clock that is wrong for a day freezes the time for another day. |
| A command that accepts it | A new request, permission and flag for what a restart does in a second |
| Hold it back and warn until the clock is corrected or the voter restarts | Chosen. A virtual machine that was paused has low timestamps until then, and `since` still finds its events. |

The reference is the highest accepted boot time. With the latest one, the correction of a step back would be held back on an idle log.
A clock that is ahead at the start looks like a long stop. The voter follows it, and warns once the log is ahead of the corrected clock.
