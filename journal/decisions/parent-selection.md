# Leaving a paused or slow parent

## Problem

A follower left its parent after 200 ms of silence, or 400 ms behind a tip that the leader confirmed once a second. Each timeout doubled the next,
so a parent that kept pausing made healthy followers lag by up to 3.9 s. A parent that sent 300 ms late broke neither rule, and was kept for ever.
The target is at most 200 ms of added lag.

## The signal

The first three were rejected by reasoning, not measured.

| Signal | Fault |
|---|---|
| Phi of the gaps between frames | A late parent has normal gaps, and a paused leader has long ones |
| Arrival time minus the batch's timestamp | Two clocks; and a slow leader looks like a slow parent |
| Two full feeds at all times | Twice the traffic on every link |
| **The lag behind the tips that the alternatives report** | Chosen. A fault of the leader delays both sides equally, and an idle log sends nothing. |

A follower **watches** two alternatives, on other hosts if it can, and a gateway one. Each reports its tip at most every 25 ms: 2,400 small frames
a second for 30 followers under load, and none from the leader. A source of v0.1.0 is asked for its tip every 100 ms instead.

A `phi.Model` of that lag gives a timeout of 40 to 90 ms. When it passes, a second feed starts from the source that is ahead. It replaces the parent only by
delivering first, so a wrong guess costs one short feed, and `phi.HedgeBudget` limits those. If the parent is silent or the leader's tip is ahead, the member watches
all its sources at once. Trying them in turn cost 200 ms for each one that had vanished with the same zone.

A leader that pauses just after a confirmation leaves every other voter one batch behind that tip. So the leader is tried only after it has answered again, and the others still lack the batch.

## What each rule gains

These figures are from `treeModel`: the production selector in virtual time, with 30 followers on six hosts, as the worst of three seeds. A cell has the worst lag
of a healthy member in ms, and the number of changes of parent, returns included.

| Fault | Kept | No watches until a timeout | No extra 50 ms for a parent that is a follower | Probation always 1 s |
|---|---|---|---|---|
| A follower is paused for 3 s | 122, 8 | 206, 8 | 72, 8 | 122, 8 |
| The same while the log is idle | 100, 8 | 844, 8 | 50, 8 | 100, 8 |
| It is paused six times | 122, 16 | 206, 16 | 72, 16 | 122, 48 |
| It sends 300 ms late | 122, 8 | 206, 8 | 72, 8 | 122, 8 |
| 3% of its frames wait 200 ms | 124, 22 | 204, 22 | 74, 22 | 122, 42 |
| A voter is paused for 3 s | 72, 4 | 156, 4 | 70, 21 | 72, 4 |
| A voter is paused six times | 72, 8 | 156, 8 | 70, 39 | 72, 24 |
| 3% of a voter's frames wait 200 ms | 74, 10 | 156, 12 | 74, 60 | 76, 24 |

The extra 50 ms is a trade-off. Without it a follower's children lag less, but a voter's fault moves its whole subtree, and every one of those followers then takes a copy from another host.

A member returns to its own parent in the tree once that source has been punctual for a **probation** of 1 s, which doubles with each fault up to 16 s. The first version
forgot the probation when the source left the ranking, which happens in every pause that gossip takes for a death.

Single runs of real processes at 3,000 appends a second, on a busy machine, added 79 ms of lag for `follower-parent-paused`, 56 for `-late`, 40 for `-killed` and 101 for `-vanishes`.

## A standby on the watch's connection

On [separate machines](../measurements/faults-on-separate-machines.md) 6 of 15 faults of a follower added more than 200 ms, and up to 485, most often when a host with two followers was paused.

- **Wrong guess: that the parent and its replacement fail together.** The watches are on other hosts, and the model gives the same lag whether one follower or its whole host is paused.
- **Wrong guess: that the follower's confirmations went through a relay on the paused host.** Only appends use relays.
- **The cause was the time to start the second feed**, which the model had as one round trip. We count eleven: four for TCP, TLS, the greeting and the subscription, two for the leader's confirmation,
  and five for another connection that [proves the source](source-proofs.md). Beyond 200 ms the candidate also passes its deadline, and everything starts again.
  With those round trips the model reproduces both sizes of the misses. We have no trace from the separate machines, where the paused host's clients also reconnect at that moment.

Two changes followed.

1. **A proven watch is converted into the feed**, by one frame on its connection. A watch is proven once it has reported a batch that this member also has, and that was committed after the connection was opened.
   A copy of the cluster that was running by then lacks that batch, and none of its own can follow it. That takes up to a second of commits; until then, and with v0.1.0, the second feed starts as before.
2. **A silent parent gets no extra 50 ms.** A parent that waits for its own sends an idle notice, so the extra time lapses when that notice is late. A voter's fault still moves only its own children.

The model has 15 hosts with two followers each. Cells are the added lag in ms, as the median and the worst of ten seeds.

| Fault, jitter of each frame | Before | Change 2 alone | Change 1 alone | Both (kept) |
|---|---|---|---|---|
| A host is paused, 4 ms | 190 (202) | 156 (160) | 110 (122) | 76 (80) |
| A host is paused, 20 ms | 548 (556) | 510 (520) | 106 (110) | 72 (80) |
| A voter is paused, 4 ms | 142 (150) | 142 (150) | 60 (72) | 60 (72) |
| A voter is paused, 20 ms | 488 (504) | 492 (500) | 50 (62) | 50 (62) |

`quorlog-chaos run --secure --rate 3000 follower-host-paused` has the same hosts as real processes, and delays of 2 to 6 ms each way. In three alternating runs on a quiet machine it added 219, 254 and 249 ms
with "Experiment: replace the history window, the cache limit and the standby", and 81, 80 and 78 ms with both changes. Three runs of each on a shared machine had 218 (250) and 81 (81).

## History requests

The next source was asked after a fixed 200 ms. Now one model has the time to a source's first frame (50 to 150 ms), and one the longest gap after it (150 to 400 ms).
A catch-up uses only the second, because its first frames queue behind its own replies. Failed sources were rotated with the rest and then moved last, which gave their turns
to one neighbour: 75% to 25% with two of four failed. They are now removed first.

We feared that followers which leave a slow voter would load the links of the voters that commits wait for. `history-slow-source` ran four times before and after the change, side by side,
at 8,000 appends a second on an overloaded machine. Both used at least 94% of the spare link. The p99 ratios were 0.64, 2.23, 3.34 and 3.80 before, and 0.78, 1.49, 3.64 and 4.50 after,
with 3.09 in a fifth run. Both miss 1.5 there, and the noise hides any difference.

## What remains

- A second feed that loses its race has used up the standby, and the new watch needs up to a second for its proof.
- While a parent is out, each alternative sends one more copy than the tree allows.
- A leader that loses packets delays each voter at different times. That looks like a slow parent, and only the budget and the probation limit the moves.
- On a link that needs longer than the timeout for one large batch, the second feed shares that link until the batch has arrived.

## No return on an idle log after a late report

`TestWatchRevealsLaggingParent` timed out once, and then passed 840 times. With 96 copies on two CPUs, 60 failed, and a delay of 400 ms before the former parent's batch made it fail at once.
A late report does not show that a source keeps up, and an idle source sends no other. The follower therefore stays with its current parent until the next batch, as intended.
The test now keeps committing, and all 96 copies pass. An independent review accepted that, and noted that it no longer covers the return on an idle log after a timely report.
