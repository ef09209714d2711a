# The log's time

The leader stamped batches with its own wall clock, and timestamps never decrease. One append while that clock was a year ahead therefore
fixed the log's time for a year, through restarts and elections, and `since` stopped working.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| The leader compares its wall clock with its monotonic clock | Misses a voter that starts with a wrong clock, and cannot tell a correction from a fault. |
| Bound the step from the last timestamp | An idle or stopped cluster has legitimate steps of any size. |
| Voters reject a batch that is far from their clocks | Commits would depend on clocks. |
| Always stamp with the median | Readings are late by their transit time, so an event could be stamped before it was sent, even with perfect clocks. |
| The leader's own clock while it is within 2 s of the majority's, and otherwise the majority's | Chosen. Nothing changes while clocks are correct. It takes 140 ns and no allocation for each batch. |

A timestamp that is too high is permanent, and one that is too low affects one batch. Each ambiguity is resolved downward:

- Readings are pushed every 250 ms, with no round trip. Delay makes a reading too low, never too high.
- The majority's time is the highest that a majority has reached. With three readings of five, that is the lowest. Their median would
  follow two wrong clocks.
- That rule alone lets one clock at 1970 stop the log's time while only a bare majority has readings. So a reading that is a minute behind the
  log is ignored, unless most are. A clock that is behind, but not behind the log, still lowers timestamps in that state: it cannot be told from two that are ahead.
- Readings advance with the receiver's monotonic clock, by at most 1 s between two calls. Otherwise a virtual machine whose two clocks
  jump together would advance everyone's reading.

The first plan was a channel of its own, but an election could then finish before its dials. The reading is instead the first frame after the voter
set on each Raft connection. A leader thus has the readings of all that voted for it, and its first batch waits for nothing. A term's empty first
batch takes its predecessor's timestamp, and control batches take the same path as appends.

Voters of v0.1.0 send no readings. A new leader among them uses the readings that it has, which may be only its own.
A single voter is its own majority. Holding back its steps would misdate events after every suspend of a laptop.

The simulator steps the clocks of a minority by up to two years, and checks that no leader selects a timestamp that is ahead.
With the leader's own clock put back, the default seeds fail.

## After a pause

The bound of 1 s made every reading lag after a longer pause. The old readings then outvoted the correct clocks (promise-1741). When five voters were paused for 6 s and the leader resumed first,
it stamped an append 5.1 s too low, in three of three runs. Two survivors of five also warned of each other's clocks for as long as the others were down.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Count the whole pause | A jump of both own clocks would put the log's time in the future for good. |
| Count up to a minute | Longer pauses stay wrong, and a jump moves the log by a minute. |
| Build no batch for 1 s after a pause | Every pause would cost another second, and the readings of stopped voters would still lag. |
| Forget the readings that lag, and build no batch until a majority has readings again | Chosen. No batch could commit without that majority. |

For 1 s after a pause, a reading that is over 2 s behind the own clock is dropped, because it may have waited in a socket. Correct clocks thus end the wait with their first current readings.
If the own clock has jumped, all readings are dropped for that second, and then outvote it.

## A log that is already ahead

Nothing lowers its time. Timestamps are covered by the checksum chain, and the search by time is a binary search in segments, caches and
the archive. Status reports the condition, and the operations guide lists what still works.

## Other uses of wall clocks

| Use | Finding |
|---|---|
| Deleting an expired token's record from a full list | One clock that was ahead could delete the revocation of a valid token. The log's time must now agree. |
| Deadlines, archive intervals, Kafka sessions | Durations on the wire, and monotonic clocks |
| `since` | Compares with the log's timestamps only |
| Gossip's process ID | Taken from the wall clock, but only breaks a tie. A restarted process takes its name in either order. |
| Expiry of tokens and certificates | Follows each member's own clock, and fails only that member's requests and new connections |
| The archive's lag, and election times | Reports only; wrong on a voter whose clock is wrong |
