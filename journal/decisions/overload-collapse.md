# Retries with short timeouts sustained an overload

## Problem

After an outage, a burst or a pause of the leader, producers with timeouts of 2 s did not recover, although they offered half the capacity. The counters showed four causes:

1. **Gateways sent appends that could not meet their deadlines.** The leader stored them, the answer came too late, and the retry took the path again. The Go client makes this common, because it retries with what is left of a call's deadline.
2. **HTTP states no timeout.** Each append got 5 s, so a queue of 3 s looked healthy while every client had gone. In one run the gateways counted 9,759 duplicates and no new receipt in 15 s.
3. **Go clients moved to the voters.** Each `outcome_unknown` counted as a failure of its gateway, and failed gateways rank behind voters. The gateways counted 33 of 12,000 receipts. No error moved a client back.
4. **`NOT_ENOUGH_REPLICAS` idles franz-go** for up to 5 s, so the link was idle beside a backlog.

## Changes

- While replies are marked, a gateway refuses an append with less than 1.5 predicted latencies left. While the leader marks them, the window excuses no backlog.
- An HTTP append that has waited 100 ms is not sent if `TCP_INFO` shows a closed connection. A reply after 1.5 s to such a caller is overdue. The check needs no timer or goroutine.
- Behind overdue replies, duplicates update the window, and a silence is no stall. An overdue reply must take twice the lowest latency, which fixes hang-284.
- A gateway's `outcome_unknown` moves a Go client at most once in 30 s. Appends return from a discovered voter to a gateway.
- A gateway resends a refused Kafka batch within its deadline, through the queue that `acks=0` already had. Late responses are the backpressure, so no throttle time is set.

## Results

Old (the parent of these changes) and new ran alternately on an idle machine with 32 virtual CPUs, which waited under 0.8 s for the host in each run. The four cases ran side by side.
The first three have a capacity of 1,158 a second and offer 579. Their figures are the goodput from 15 to 30 s after the trigger, and the appends still pending then.

| Case | Old | New |
|---|---|---|
| `http_retries_sustain_overload` | 0, 23, 35; 18,667 to 19,300 | 578 three times, which is all that is offered; 1 |
| `go_retries_sustain_overload_after_burst` | 740, 724, 775; 12,049 to 12,824 | 1,030, 1,124, 979; 1 to 2,152 |
| `go_retries_sustain_overload_after_outage` | 309, 293, 253; 13,647 to 14,236 | **838**, 1,019, **830**; 1,002 to 5,084. Two runs miss the case's 868. |
| `kafka_backlog_outlasts_overload` | 27,845 to 53,486 pending after 30 s | Drained after 14, 16 and 16 s |

Parts alone, one run each on 8 CPUs. The first prototype is the first change, with the last latency as its prediction and only for the leader's own marks.

| Build | HTTP | Go, burst | Go, outage |
|---|---|---|---|
| First prototype | 0 | 740 | |
| New gateways, old client | As above | 1,014 | 639 |
| Old gateways, new client | | 737 | 291 |
| The changes for closed connections and duplicates, with the first prototype | Drained | | |

The Kafka change was not measured without the others.

**A leader without CPU gains little that this machine can show.** `overload-burst --gateways 20 --followers 0 --rate 1000 --burst-rate 155000` ran alternately on 8 CPUs. The leader's capacity was 124,000 a second.
The generator sent up to 1.8 s late, because 3 to 5 million refusals saturated it and the gateways. Every run failed appends, so hang-160 stays open.

| Build | Goodput, thousands a second | Failed appends | Unknown attempts |
|---|---|---|---|
| Old | 61, 80, 70 | 90,003; 321,956; 13,470 | 802; 460,178; 0 |
| First prototype | 76, 71, 68 | 16,480; 104,317; 30,538 | 202; 220; 0 |
| New | 79, 67, 94 | 8,533; 118,532; 230 | 29; 3,250; 95,597 |

In the simulator (`backlog_test.go`), with a queue in front of the leader, the old code fails three of four combinations; after a pause at three times the capacity its goodput is 12%.
With the queue in the leader and that pause, it had about 65,000 unknown outcomes in 5 s, and now has 232. A pause of 900 ms at half the capacity still refuses nothing. Nor did one on real processes, at 17,500 appends a second with deadlines of 2 s.

## What failed

- **The last latency as the prediction, also behind overdue replies.** One long latency refused everything until nothing was in flight. The mark then ended, and the gateway flooded the link again: 341 a second, against 616 without it.
  The prediction now falls with the bytes in flight, and a refusal behind a queue prolongs the mark. Without a queue it must not, or one client's short deadlines would keep the mark for ever.
- **Two latencies instead of 1.5** slowed the drain on a path of 800 ms.
- **Ranking overloaded gateways before voters** did not keep clients off the voters. A congested gateway loses its route and answers `no_quorum`, which rightly sends them there. They had to return.
- **Returning after 1 s** was too late after an outage, because the clients on voters had filled the link by then: 237 and 501 a second, against 830 to 1,029 with 100 ms.
- **Still excusing a backlog under the leader's marks** left 42,521 unknown outcomes in the simulator. It is this half of the first change that delays the first refusal in `TestOverloadCausesRefusalsAndNoElection`
  past the end of its 3 s on one seed, with a worst wait of 1.38 s. That test now also runs 6 s, which must refuse on four seeds.
- **Letting every mark last while the member refuses** only delayed the first problem below by 3 s.
- **Adding the lowest latency to the overdue threshold** noticed a real queue too late on a path of 800 ms.

## A second collapse, at full size

On [17 machines](../measurements/where-the-time-goes.md), 700,000 appends a second still drove goodput from 383,000 to 14,000. The guess was a loop of expensive duplicates. That was one of four causes, and fixing it alone does not end the collapse.
In the 42nd second the leader read about 260,000 requests a second, stored 48,000, and gateways got receipts for a third of those. Two of twelve sampled gateways counted more unknown outcomes than refusals, one of them 13,640 against 11.

1. **Gateways lost the leader's marks.** Relays did not pass them on, and a marked `outcome_unknown` was ignored. Such a gateway never limited itself. The simulator showed three more ways to open the window in an overload:
   four retries in a row returned as duplicates and exempted their sender, which released 11,000 appends at once; the gaps between bursts of replies counted as stalls; and a gap in the marks raised the base latency from 12 to 588 ms.
2. **A duplicate decompressed its batch,** unless it was among the last 32,768 IDs or in a cached directory. That was 31% of the leader's profile.
3. **A timeout began when the leader read the request.** It stored appends whose senders had given up.
4. **The leader slept 1 ms for each append of a connection** while its inbox held 8 MiB. A relay so got the rate of one gateway, and the backlog stayed in sockets, where it caused no mark.

The generator's order of retries is no cause: it retries each append independently, with a jittered delay of up to 1 s. Its volume, 3.3 million refusals a second, did keep the gateways' hosts over 90% busy.

### Changes

- **Marks.** Relays pass them on, they count with any outcome, and the three openings are closed.
- **Digests.** The leader records 16 bytes for each committed append, in a ring that is indexed by offset and takes 1/64 of the memory limit, up to 128 MiB. A hit of the index is confirmed by 48 more bits under another secret key,
  and the content's digest detects a conflict. Anything else reads the log as before. Recording is 1% of the leader's profile. A larger table of whole IDs would take 124 bytes each, and cover 3 s at the capacity instead of 22.
- **Send times.** The voter states its clock, and members convert to it. The other direction, with the leader estimating each member's clock, would refuse everything for a window after a member's machine was suspended.
- **No sleep** for other members. The leader's own clients have no window, and keep it.
- **A retry delay** in native refusals: the time that the gateway's waiting appends need, up to 2 s.
- **The scan for expired appends** reads an array of deadlines. It had taken half of the sequencing goroutine's time.

### Results on one machine

`backlog_beyond_the_leaders_cpu_collapses` offers 120,000 appends a second for 10 s, to voters that share one CPU with a busy loop. Each change was applied alone to `8bc4c8ac`, which is "old".
Two groups of four builds ran alternately, three times, on 8 CPUs each of an idle machine. Its virtual CPUs waited 6.4, 5.4, 3.3, 4.1, 1.4 and 1.0 s for the host. Figures are thousands a second, from the 15th to the 24th second.

| Build | Receipts | Unknown outcomes | Passes |
|---|---|---|---|
| Old | 6.1*, 0.2, 0.8 | 3.8*, 26, 58 | 0 of 3 |
| Marks | 22, 24, 22 | 1.5, 0.8, 2.0 | 3 |
| Digests | 2.4, 4.0, 13 | 26, 28, 19 | 0 |
| Send times | 20*, 3.5, 9.5 | 0.8*, 31, 21 | 1* |
| Send times and the scan | 8.1, 6.4, 8.7 | 29, 31, 29 | 0 |
| No sleep | 17*, 1.0, 0.4 | 2.7*, 38, 44 | 1* |
| Retry delay | 0.4*, 1.1, 0.2 | 21*, 31, 19 | 0 |
| **All** | **36, 38, 35** | 0.9, 0.07, 0.07 | 3 |

The starred run was the machine's first. All four builds acknowledged almost nothing in its first 6 s, for an unknown reason, so it is not comparable.
Only the marks end the collapse alone. The other changes together add half as much goodput again. The scan, the sleep and the retry delay show no gain alone here.

### Results at full size

The question for the 17 machines: does goodput now stay near the capacity at 700,000 a second, and what do the changes cost at 350,000? One run each, of `63ca2c90`; [the table](../measurements/where-the-time-goes.md#the-table) has the rest.

| Offered for 12 s | Result |
|---|---|
| 700,000 | All 8.4 million appends were acknowledged and verified, after 27 s. From the 2nd to the 24th second, goodput was 292,000 to 407,000. There were 106 unknown outcomes and 29 million refusals. |
| 350,000 | No refusal, and a p50 of 85 ms and a p99 of 262 ms. |
| 350,000, v0.3.0 | It collapsed, to 31,000 a second in the worst second, with 1.4 million unknown outcomes. It finished after 38 s. On the earlier machines it had held this rate. |

The mean of 344,000 a second is about what these machines held without refusals. Their exact capacity was not measured.

### What failed

- **Send times alone made a slow link worse.** In the simulator, goodput after an outage stayed at 12%. Late appends used to be stored, and their receipts told the gateway its latency. Refusals did not.
  The refusal of an expired append now counts as a lower bound of the latency, and like a duplicate behind overdue replies.
- **Reserving a quarter of the whole timeout for the commit** refused appends that had crossed a full link and needed only 2 ms more: 80% of the capacity, against over 90%. The margin is now the age of the oldest uncommitted batch.
- **Never exempting a resending client under marks** broke the test of a resent backlog, whose lookups share reads only while many wait. The exemption now ends only while new appends are stored too.

## What remains

A member still infers the queue from latencies. Flow control that the leader states should remove the first four.

- A leader whose link limits replication takes the steps in its commit time for a slower disk, and stops marking. In the simulator, goodput stays near the capacity, but most attempts are then unknown.
- hang-745: up to 4 MiB from each gateway is sent before the first reply is overdue, and there are no receipts until that has drained.
- hang-746: after an outage, Go clients reach the voters before the gateways, and fill the link. Recovery takes 15 s or more.
- hang-744: a round trip that rises to 1.6 s still counts as a queue. It is worse than before, with 73 to 77% refused against 51 to 54%, because a silence is no longer a stall there.
  Without that rule, the simulator's outage at three times the capacity stays at half the goodput.
- Uploads of HTTP lines do not check their connection. `Producer` ignores a stated retry delay, and HTTP's `Retry-After` is always 1 s.
- A refusal still costs a gateway its decoding and its wait in the queue. Appends through a relay or another voter have no send time until their last hop.
- A new leader has no digests of its predecessor's appends. On one shared CPU, an overloaded leader also counts as slow and transfers leadership, and goodput was then up to half lower for the rest of the run.
- `backlog_beyond_the_leaders_cpu_collapses` failed once in five runs with the fixes, on CPUs that another test probably shared. Receipts fell from 42,000 to 9,500 a second in its last 6 s, with 7,300 unknown outcomes a second.
  The run kept no logs. Three runs with forced transfers did not repeat it, so the cause is unknown. The first point of this list is a candidate, because there a commit takes several hundred milliseconds.
- `go_retries_sustain_overload_after_burst` fails when its CPUs are saturated, with these changes (263 to 496 a second in four runs) and without them (89 and 305).
- The cases of hang-3 and hang-330 still fail, with no receipt after the load; that of hang-3 does the same before these changes. Both end with the client refusing its own attempts.
  The two cases of crash-2 passed in one run on 8 idle CPUs. Nothing here addresses its cause, so it is listed as intermittent.
