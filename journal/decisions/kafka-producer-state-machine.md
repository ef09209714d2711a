# A Kafka producer's batches are decided in one state machine

Fixes hang-1001. [hang-211](../bugs/hang-211-large-requests-refuse-each-other.md) has the waits for memory.

## Problem

A review found that `producerRun` had 21 fields, shared by the receiver, the responder and the callbacks of appends. Five of them were failure states, each added for one bug.
The API also had its own queue of resends, and 600 franz-go producers had a p99 of 463 to 913 ms at 210,000 records a second, which nobody had profiled.

## The state machine

| Owner | Verdict |
|---|---|
| One goroutine for each connection, with an event loop | Rejected (reasoned). Both of today's goroutines block, for memory, lookups and sockets, so it would be a third, with two more hand-offs for each request. |
| Two machines, the receiver's and the responder's, with messages | Rejected (reasoned). That is the old split, and a callback belongs to neither. |
| One machine in `api/kafka/producer` without I/O, behind one mutex | Chosen. Text transcripts test it. |

The five states were views of one fact: the earliest batch that has failed, and how. The old code kept the failure that came first in time, and needed a second field to keep a later invalid batch
from making an earlier unknown outcome final. Ordering failures by batch removes that, and the flag for a failed answer.

## Backpressure

The member's queue now holds an append with `WaitsForCapacity` until its deadline, and resends it after the leader's refusals, so the API's own resends are gone. Two things that they had covered needed more:

- **The member's memory bound still refuses.** Connections with a backlog therefore share a window below that bound, and wait for it. An append with `acks=0` is exempt from the bound, because a refusal would lose it.
- **A timeout of 5 s is too short for a backlog on a slow link** (hang-1001). Using the Produce's own timeout, 10 to 30 s, for every batch was rejected: the deadline also bounds how late a paused gateway can store
  a batch of an old epoch. Only a connection with over 500 kB unanswered gets more, up to 20 s. kcat now uploads 3 MB at 2 Mbit/s in 13 s. Before, it had stored a third after 40 s.

In `kafka_backlog_outlasts_overload`, the longest wait fell from 12.4 s to 6.2 s, and the refusals from 9 to 0, in one run each, together with the new write path.
That path at first compressed the case's events so well that its link was no limit. The events are now random, and the case requires a backlog.

## Speed

`BenchmarkKafkaFleet` repeats the comparison: 600 idempotent producers without linger, five gateways, one partition, and a read of every receipt.
A franz-go producer has five requests in flight, so the fleet sends as many requests as the machine can take: about 100,000 a second, with two records each.
One request then cost 100 µs in the producers, 76 µs in the gateways and 45 µs in the voters. In a gateway, 18% was the write of the response, 10% reads, and 20% allocation and collection.

| Change | Effect in one gateway's profile of 5 s, at about 100,000 requests a second in all |
|---|---|
| Responses that are ready together share a write | 1.28 and 1.44 s became 0.77 s |
| No timer for the lookup of a cached topic | 0.41 and 0.43 s became 0.09 s |
| The decoder and its buffers are reused | 37 allocations of a request became 25, in `BenchmarkSmallProduce` |

A throttle time cannot make these producers batch (from franz-go's source): it builds its five requests first, and then pauses. Delaying responses can, but 60,000 requests a second would need a delay of 50 ms.

These runs had the first two changes, and the old write path, on 32 cores. The hypervisor withheld so much CPU time that only the first pair says anything about latency:

| | Before | After |
|---|---|---|
| p99 in ms | 89, 177, 2,673 | 96, 895, 1,906 |
| Gateways' cores | 8.2, 8.0, 3.1 | 7.0, 4.9, 4.5 |
| CPU seconds withheld in a run of about 17 s | 9, 41, 180 | 39, 123, 81 |

The next runs had all changes and the new write path. Each also ran once with `GOGC=400` in all members, as a second design: a gateway has no floor under its heap, and collects several times a second.
The seconds that the hypervisor withheld in each run of 16 s are in parentheses.

| p99 in ms | Default | `GOGC=400` |
|---|---|---|
| Before | 58 (8), 85 (30), 56 (24) | 67 (6), 113 (31), 57 (36) |
| After | 95 (25), 100 (32), 103 (30) | 42 (5), 44 (12), 72 (6) |

| Medians | p50 in ms | Requests a second | Gateways' µs for each | Voters' cores |
|---|---|---|---|---|
| Before | 25 | 118,000 | 72 | 4.0 |
| After | 22 | 126,000 | 65 | 3.2 |
| After, with `GOGC=400` | 15 | 165,000 | 50 | 3.9 |

**The target of 50 ms is missed with the defaults, and their p99 was higher than before.** The two runs below 50 ms had both `GOGC=400` and little withheld time, so they cannot show which of the two helped.
`GOGC` did not help the old code, and the producers' own cost fell by 15% in those runs, which points to the hypervisor. A heap floor for gateways was therefore not added. It is the next thing to measure, on a quiet machine.
The 463 to 913 ms of v0.3.0 came from another generator, so they are no baseline for these runs.
