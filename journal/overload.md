# Storms and overload

"Idle machine" has 32 cores and no other job. The other figures are single runs beside other jobs, and only large ratios in them mean anything.

## A gateway whose CPU is the limit

`quorlog-chaos run overload-gateways` puts three gateways on one CPU. At twice their capacity, requests waited in socket buffers,
where no deadline runs. Clients gave up after 2.5 s, and the gateways went on serving what they had sent.

A refusal must be cheap. If it costs the share r of an accepted append, goodput at twice the capacity is (1 - 2r) / (1 - r), so 90% needs r <= 1/11.
It therefore decodes only a frame's first fields. The hard part was to know whom to refuse.

| Signal | Goodput, share of the best | Refusal p99, ms | Attempts with no definite answer |
|---|---|---|---|
| Only the uplink's window | 81% | 2,202 | 183,188 |
| A byte through a pipe, to time the poller; and the time to read what `SIOCINQ` reported | 100% | 2,067 | 89,785 |
| The pipe; and the time since the socket was empty, with hysteresis | 82% | 2,022 | 81,920 |
| **The client's send time** (idle machine) | 100% of 94,000/s | 379 | 0 |

The third is the commit "Refuse appends that wait too long for a member's CPU". It rested on two wrong guesses:

- That the Go scheduler is roughly first in, first out. The byte mostly crossed the pipe in under 60 ms while some connections waited for 2 s.
- That a backlog is visible to the receiver. `ss` showed over 1 MB unsent at a client, in a retransmission backoff.

An append now carries a reading of the client's monotonic clock. Its delay is its transit time minus the connection's recent minimum. It is refused after 100 ms,
but only on local evidence too, since a slow link gives the same delay: goroutines keep waiting 20 ms for a CPU, or, for a lone flooding client, one read
holds 64 frames that have used half their timeout. A `Producer` sends no time, because its window bounds its backlog. HTTP has one request in flight on a connection, and is not shed.

**A miss.** With `--peak`, 600 gateways share two CPUs. Goodput was 84% of 28,000/s, refusals took 1.6 s, 179,000 attempts had no definite answer, and the worst gateway got
2% of the mean share, with no election and 28 MB at most. The likely cause: the kernel shares the CPUs equally, which leaves the gateway of the busiest
producer 5 µs an append (derived). Load would have to move between gateways, and the scenario does not retry.

## A saturated leader

With three gateways, `quorlog-chaos run overload-leader` needed no change: 96% of 119,000/s, refusals in 6 ms, the worst gateway at 96% of the mean share, 834 MB, no election.

**A miss.** With `--peak` (one run, idle machine), goodput was 65% of 40,000/s, refusals took 2.0 s, and 221,000 attempts had no definite answer. There was no election, the worst gateway got
88% of the mean share, and a voter used 1.1 GB at most. The likely cause is that a gateway admits 4,096 unanswered appends before its window applies, and at 130 a second each, none reaches that.

## Reconnect storm

`quorlog-chaos run reconnect-storm --peak`, one run on the idle machine: 100,000 connections were open after 2.9 s, with no election and no failed append,
and the backlog was gone 349 ms after the storm. During it, the median latency was about 100 ms, the p99 up to 1.6 s, and the p99 of follower lag 9.3 s.
A steady 210,000/s on 9,000 connections had a p99 of 178 ms and a lag of 65 ms. We have not found why the storm's lag is so much longer.

### Trials with 600 gateways

Each cell is one `--peak` run on the idle machine, so the storm's differences may be noise.

| Trial | `overload-leader`: goodput, refusal p99, unknown attempts | `reconnect-storm` |
|---|---|---|
| 1. Once latency grows with the send time, a gateway's window holds 200 ms of its replies and 125 ms of its submissions | 99%, 6 ms, 0 | |
| 2. Trial 1, and a CPU saturation outlasts waits of 4 s | | 225 appends failed; lag p99 7.3 s |
| 3. Trial 1, only for copies that outlast six reads of replies | 30%, 2.0 s, 286,000 | Passed, with 302,000 refusals; lag p99 0.5 s |

A pause makes latency fall with the send time, and `leader-pauses` refused nothing in trial 2. But a gateway that waits for its own CPU
also sees latency grow, and there a refusal only adds a retry. Trial 3 was meant to separate the two cases, and no longer protected the leader.

In trial 2 the storm used about all 32 CPUs, and the generators sent up to 5 s late, so the lag probably includes the readers' own wait for a CPU.
We guessed that the readers missed their shared digest cache, but that run had one 32 times as large.

In `overload-gateways`, the longer saturation cut unknown attempts from 80,000 to 10,000, and raised goodput from 24,000/s to 33,000/s.
That run also gave Go's sysmon thread, which took 35% of the two CPUs, a nice value of 10. Goodput at 20,000/s and 30,000/s did not rise.

### A client's clock

Send times are monotonic, so an offset or a step of the wall clock has no effect. A suspension, or drift on an idle connection, looked like a queue
for up to a minute. The minimum transit time is now forgotten after an idle window, and when a lone late frame reaches an unsaturated member.

### The gateway's cost

At peak load a gateway spends 136 µs on an append. The profile is flat, because each wake-up finds the caches cold. All reads, those that return EAGAIN included,
are 7%, and timers under 2%, so we left both alone. Writes are 25%. As the CPUs fill, a wake-up serves several appends, and the cost falls to 62 µs at 210,000/s.

Those appends did not share a write to the leader, as we had assumed: a new goroutine runs before the other runnable ones, so the background flush ran after every connection.
With 92 gateways on two CPUs at 32,000/s:

| Flush | Writes a second | p99 ms | Three overloaded gateways, goodput |
|---|---|---|---|
| On a new goroutine | 61,000, 62,000 | 514, 349 | 101,000, 85,000 |
| After a yield | 44,000 | 366 | 66,000 |
| **After a yield, or at once from 16 KiB** | 45,000 | 274 | 93,000 |
| On a new goroutine, with `SCHED_BATCH` | 61,000 | 467 | |

### CPU pinning

Single 5 s runs on the idle machine. The first row stays the default: more CPUs for the gateways starve the clients, and fewer cannot carry the storm (derived).

| CPUs of voters, followers, gateways; left for clients | p99 at 70,000/s, ms | At 210,000/s: acknowledged a second, p99 ms | Storm's backlog, ms |
|---|---|---|---|
| **8, 5, 13; 6** | 10.6 | 209,000, 178 | 349 |
| 6, 3, 18; 5 | 12.2 | 202,000, 422 | 4,884 (19 for gateways) |
| 6, 3, 23; 0 | 10.0 | 145,000, 2,262 | |
| 7, 4, 9; 12 | 9.5 | | |

The idle cluster takes 0.74 cores there, and 0.82 beside other jobs (`scripts/measure-cpu 30 600 10`).

## The leader's own report

Trial 1 is on main, but its window applies only while the leader marks its replies as saturated: an append waited there for 200 ms, or its goroutines wait for a CPU.
A gateway's own delay then causes no such refusal. One `--peak` run each: `overload-leader` had 94% of 77,000/s, refusals in 1.6 s at p99 and 180 unknown attempts;
`reconnect-storm` failed no append, and its backlog was gone after 769 ms.

Two more runs of `overload-leader` had 38% and 44%, the second on a quiet host, so that first run was not typical and the collapse remains. Trial 1 alone had
one run, at half the capacity. We have not established whether the leader's report is missing too often, or whether the window's base latency drifts upward.

## Stalled uploads

On a loaded machine, 500 stalled uploads once took 396 MiB of heap against a budget of 256. A refused upload kept its 128 KiB read buffer while its body was
discarded, and a long line grew by a quarter at a time, so each upload in progress left four times its size as garbage. The buffer is now released, and lines double.
