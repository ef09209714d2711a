# A lagging reader must reach the tail

## Problem

On separate machines at peak load, a host with four followers was paused or partitioned for 7 s. Their tailing readers then fell further behind, to between 11 and 15 s.
A voter's memory holds 4.5 s of that load, so a follower skips to the tip, and its readers cross the gap as a [paced replay](history-pacing.md).
While commits were slow, for any reason, both the source and the receiver paused for up to 50 ms after each reply. That is 5 to 8 MB/s, and the log grows by 14.

`TestReadersReachTipWhileCommitsAreSlow` reproduces it for tails and for pages. None of its three cases had ended after 15 s. They now take 0.4 to 2.6 s.

## Options

These were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| A larger tail in memory, or a feed that starts from disk | Does nothing for a reader that resumes from a cursor. |
| A higher priority within some distance of the tip | A reader beyond that distance never gets there. |
| Twice the log's growth for every reader, as for a voter | Thirty replays would take 840 MB/s, and 391 MB/s had once raised the p99 2.4 times. |
| A minimum rate at each source, in equal shares | Each of 30 readers is slower than the log, so none ever ends. |
| A minimum rate at each source, for the reader with the highest offset | Kept. Its cost does not depend on the number of readers, and they reach the tail one after another. |

The minimum is `feedplan.ReaderCredit`, about twice the log's growth. A quarter of it goes to the oldest request, because transfers on credit
prolong the pacer's pauses and would starve the other readers. A receiver no longer pauses for slow commits, since its source already does.

## Cost

Runs of `quorlog-chaos run --peak history-follower-replay` with 400 to 600 MB of history, on 32 cores:

| Version | 30 replays, MB/s | p50 ratio | p99 ratio |
|---|---|---|---|
| Before | 488 | 1.45 | 1.43 |
| With the credit | 469 | 1.33 | 1.58 |
| Replays also yield at 100% of the baseline instead of 105% (kept) | 399, 257, 279, 256 | 1.22, 1.38, 1.15, 1.17 | 1.27, 14.4, 1.14, 1.07 |

We first blamed the 1.58 on the receivers' missing pauses, because earlier runs had replayed at half that rate. The old version turned out to be as fast on a quiet machine.
The differences between the rows are no larger than those between runs. The 14.4 comes from the replay's last second, and the delay continued after the replay.
A build probably started on the machine then, and the load generator itself was 54 ms late.
One `history-voter-catch-up` used 89% of the spare link, with a p50 ratio of 1.85, as before.

A scenario that paused two followers for 7 s at peak load on one machine gave a lag p99 of 2.5 s with both versions. It did not reproduce the problem,
so it was removed. On [separate machines](../measurements/failover-on-separate-machines.md#a-repetition-on-17-machines), 30 replays took 146 to 206 MB/s
with p99 ratios of 0.92 to 1.06. Before the change, other machines gave 50 to 158 MB/s and 0.91 to 1.30. Those runs paused no follower.

## A host without spare CPU

With the credit, [an hour of faults](../bugs/audit.md) still showed a lag that grew to between 8.5 and 13 s after a pause or a partition of 7 s, on hosts that were up to 94% busy.
The scenario above could not show that, because its readers move to another follower after 2 s. A patch that is not in the repository kept them on theirs, and traced every request.

These runs had 70,000 appends/s, TLS, and 12 or 16 followers on 32 cores. Each paused three or six followers for 7 s, and later partitioned them for 7 s.
The first three rows share two runs, with eight recoveries each. The others are one run with six recoveries each. All but the fourth also chose sources by [open requests](history-pacing.md#the-slowest-source-set-the-rate).

| The followers' CPU | Receiver | Highest lag, s | Until the lag is under 0.3 s, s |
|---|---|---|---|
| Stopped for about 60% of the time, 15 ms at a time | Unchanged | 7.1 to 7.7 | 0.9 to 2.8 |
| | Also has a `ReaderCredit` | 7.1 to 8.1 | 1.3 to 2.6 |
| | Keeps four requests open | 7.1 to 8.1 | 1.4 to 2.8 |
| Three share one CPU with two spinning threads | Unchanged | 7.2 to 9.6 | 5.9 to 9.8 |
| | Unchanged | 7.7 to 12.3 | 7.8 to over 20 |
| | Also has a `ReaderCredit` | 8.5 to 11.4 | 12.8 to over 20 |

The saturated CPU reproduces the symptom. The reader then waits in its own follower: replies took 20 to 100 ms, and the sources reported under 1% of the requests as queued.

Our wrong guess was the receiver's window. It does take the scheduling delay for a queue, and closes to one or two requests. But with the credit, more open requests only lengthened
the round trip from about 30 to 60 ms, and the rate stayed near 10 MB/s, below the log's growth. We conclude that the CPU is the limit, and kept neither change.
That the same holds on the separate machines is an inference from their load.

With CPU to spare, the lag grows for 0.1 to 1.1 s while the follower subscribes again. The longest waits followed partitions, and fit TCP's 1 s between SYNs.

## Profiling the follower

The conclusion above was incomplete: with one reader on each follower, those runs could not show the largest cost. We traced every request again, with a test that is not in the repository.
It had 3 voters, 9 followers, TLS, and a log that grew by 13 MB/s. Four followers shared one CPU with two spinning threads, and were paused for 7 s. Their readers stayed with them.

| Suspect | Evidence | Change |
|---|---|---|
| Repeated fetches | Each reader fetched the whole gap of 90 MB through the member's one window. Three readers fetched it 3.0 times. | Readers share open requests, and replies for 2 s. Three now fetch it 1.1 to 1.2 times, and eight 1.2 to 1.3 times. |
| The cache | By the code, each request for a hole first read and verified the end of the preceding segment. | The index answers. We did not measure this by itself. |
| Round trips | A reply of 200 KB took 20 to 80 ms, often with one to three open. That is near the log's growth. The feed has no round trips. | None; see below |
| CPU for each byte | The live feed took about 45% of the CPU. A replay at the same rate added about 25%, so it is the cheaper one. Page faults were a quarter of the profile, and a follower decompresses nothing. | None |

The table has the highest lag in seconds, one figure for each run. Four or five clusters ran at once on 32 otherwise idle cores. The runs in parentheses
had their followers on the CPU that also handles the disk's interrupts, as we found afterwards. There the followers kept losing their subscriptions.

| Variant | One reader on each follower | Three readers on each |
|---|---|---|
| Before | 8.6, 9.7, 10.7 (16.5) | 16.2, 18.9, 19.1 (18.6). None had recovered when its run ended, 12 or 15 s after the resume. |
| Both changes (kept) | 8.0, 8.6, 9.6 (15.5) | 11.0, 11.4, 11.6 (17.2). Two recovered after 14 and 15 s; the first lagged by 3 s at its end. |
| Also a `ReaderCredit` at the receiver | 9.1 | 9.3 |
| That, with 12 replies in flight on credit instead of 4, and a balance of 6 | 7.5 | 8.2, with about three times the dials and many abandoned requests |
| No gap, with `--tail-size 400MiB` on the voters | 6.4, 6.8 (8.0) | 7.3, 7.8 (11.6) |

With one reader the changes gain nothing that these runs can show, and on a saturated CPU the lag still rises for some seconds after the resume.
More credit may lower it, but it lengthens the queues on links that appends use, and one machine cannot measure that. We left it out.

The last row is what a feed from the parent's disk could reach. We did not build that: it is not paced, and the follower
answers no leader read until it has crossed the gap. An operator can choose the same trade-off with `--tail-size`.

## A pause is not a partition

A reader's isolation deadline also passed while its follower was stopped. After a pause of 7 s, four of five idle followers ended their tails as partitioned at the instant of the resume.
`feedplan.IsolationTimer` now also requires 4 s of waiting since the last contact, and counts at most 1 s for each wait. None of five followers then ended a tail.
When the only voter was paused afterwards, the remaining tails of both versions ended 5 s later.

Restarting the deadline after each late wake-up would be simpler, but a partitioned member that is paused repeatedly would then never refuse.

## Storms

In `reconnect-storm` a voter's memory holds 1.5 s, and commits are slow throughout, so a follower that stalls for that long is in the same state.
The p99 of follower lag had been 0.8, 8.6 and 9.3 s, and was 0.36 s in one run with the credit. That fits the same cause, but we did not trace it.
On [separate machines](tls-storm.md#on-separate-machines) whose CPUs the storm saturated, it was 0.4 to 4.2 s, and under 25 ms again at most 8 s after the storm.
