# One sender in the Go client

## Problem

`Append` encoded straight into the connection's queue, and `Producer` had a second engine. A call that had expired was still sent, so a backlog that was retried with short deadlines sustained itself
([hang-3](../bugs/hang-3-expired-attempts-sustain-a-backlog.md)). A limit on unanswered attempts and a cache of 131,072 late receipts compensated, and each rule of that limit caused the next bug:
[hang-141](../bugs/hang-141-backlog-refuses-short-deadlines.md), [hang-163](../bugs/hang-163-cancelled-backlog.md), [hang-320](../bugs/hang-320-cancelled-dependents-refuse-other-calls.md) and [hang-330](../bugs/hang-330-cancelled-dependent-backlog.md).
Producers of one client also sent their whole backlogs one after another ([hang-551](../bugs/hang-551-producers-of-one-client-stall.md)).

## Design

A call is a stream of one append, and a `Producer` a stream of many. Both have one implementation of copies, retries and their budget. The sender takes one append from each stream in turn.

- **The backlog waits where it can be dropped.** A call holds only its caller's events until the window has room, so the queue needs no bound of its own and refuses nothing.
- **The window shrinks only when a caller leaves an attempt that spent most of its time on the way.** That attempt's reply then makes room for no other. Receipts double the window in each round trip, or add an eighth near the deadline.
- **The window counts the bytes after the last answered request,** also a ping. An append that the leader defers is overtaken, and so blocks nothing. That is what separates hang-320 from hang-330 without knowing about predecessors.
- **The newest call goes first while the oldest is about to be abandoned.** The age at which the last caller left stands for the deadline, so cancellations work like deadlines. A call that outlives twice that age is served in order again.

Considered and not built:

| Option | Why not |
|---|---|
| A window of the delivery rate times a target delay | It throttles a healthy client whose latency rises, as with slow disks, and needs a minimum latency that a standing queue corrupts. |
| `TCP_NOTSENT_LOWAT` as the only bound | It sees no queue in a proxy or a gateway, and exists only on some systems. |
| Always newest first | 6,000 goroutines in a closed loop would starve the oldest until their 30 s ended. |

## Getting 200,000 callers to the sender

`retried_backlog_never_drains` pauses the voters for 5 s under 20,000 appends a second, with deadlines of 750 ms and retries. The slow-link cases passed with the first variant, and this one needed four.
Each row is one or two runs on six CPUs, of which the host withheld up to 65%, so only the failures are certain.

| How a call reaches the sender | Result |
|---|---|
| A mutex, behind a second one that keeps replies from queueing with callers | Drained at 7,000 a second. With the rule about time on the way, at 20,000. Calls waited up to 2 s for the mutex, which is a FIFO queue. |
| A lock-free inbox, applied whole and in order by one goroutine | **Nothing drained.** One pass woke 200,000 expired callers and took 2 to 5 s, by which time the next pass had expired too. |
| That, and an unsent call leaves without waiting for the sender | **Nothing drained.** We expected less work for the sender to help. But blocked callers had been the only brake on the retries, and the sender now waited behind them for a CPU. |
| A lock-free stack, 64 of the newest at a time, each group followed by a send (kept) | Drained, with 60% of the CPU time withheld. |

Replies first took the mutex one by one, and lost it to that loop. They now have their own stack, which goes first. On an undisturbed host the backlog of 100,000 then drained within 5 s (one run).
A process whose own retries saturate its CPUs still drains slowly, since no reply is read within a deadline. The late receipts helped a little there, and are gone.

## CPU time

The goal was half the time for each `Append` with thousands of clients. **It was missed: that time did not change.** With 9,000 clients at 70,000 appends a second on 32 cores, the generator's process used 5.9, 6.2 and 6.2 cores before, and 6.1, 6.3 and 6.3 after.
The guess was that a context, its timer and the allocations mattered. All of the client's own code is 14% of the profile. The kernel's send is 21%, its reads 5%, TLS 8%, and the scheduler, which wakes the receiving goroutine and then the caller, 24%.
A caller that reads its own reply would save one of those wake-ups, about 12%. A poller that all clients of a process share would save more, but only in a load generator, since a depot has one client. Neither was built.

With a server in the same process that answers at once, alternating on four CPUs. The CPU time includes that server's, whose [front end](append-front-ends.md) also changed.

| `go test -bench NAME -benchtime 600000x -cpu 4 ./client` | Before | After |
|---|---|---|
| `ConcurrentAppends`, 2,000 goroutines: CPU µs for each | 20.2, 20.3, 21.0 | 14.2, 14.2, 14.1 |
| `Producer`: elapsed µs for each | 4.1, 3.2, 3.1 | **4.4, 4.3, 4.7** |

One `Producer` so reaches about 225,000 appends a second instead of 290,000, because it now encodes under the mutex that replies need. Encoding on the caller's goroutine was slower still, at 5.2 to 6.0 µs.
The sender also has about 1,000 lines instead of 880: the window and the inbox took more than the two compensations had.

### A mutex for each Producer

A block profile showed `Producer.Append` waiting for the sender's mutex for half of its time. It now adds to a list under the producer's own mutex, and the sender takes that list through its inbox.
`BenchmarkProducer`, alternating on four CPUs, took 5.4, 2.5 and 2.5 µs with v0.3.0; 4.4, 3.1 and 3.8 before; and 3.3, 2.4 and 2.8 after.

With 3,000 clients at 20,000 appends a second, the generator used 1.2 cores with the client of v0.3.0, and 1.3 with this one (one run each).
Socket calls are 24% of that, TLS 7% and the scheduler 20%. Half the time would therefore need a client and a generator that cost nothing themselves.
