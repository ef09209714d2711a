# The uplink: routes, liveness and outcomes

Each of 635 members needs a path to the leader that switches at once after an election, notices a
partition within about 3 s, survives a 900 ms pause untouched, and costs almost nothing when idle.
Derived figures assume 100 µs for one wake-up of a process.

## Noticing a partition while idle

| Option | Idle cost at the members (derived) | Sees a paused voter |
|---|---|---|
| Each member pings five voters every second | up to 6 wake-ups each: 0.38 cores | yes |
| Each member pings the leader every second | 2 wake-ups each: 0.13 cores | yes |
| **The leader repeats its announcement every second** | 1 wake-up each: 0.06 cores | yes |
| TCP keepalive | none | no |

The leader addresses a twentieth of its connections every 50 ms. A member pings only when its route is silent
(200 ms with requests pending, 1.25 s without), and redials 1.2 s later. It pings all voters together: with only
the leader pinged, a partitioned member would try four dead links in turn, 1.4 s each, on their old announcements.

If every voter broadcast each of about three changes in an election, 4 × 3 × 635 wake-ups would take 0.76 core-seconds
(derived) just when the voters need the CPU. So only a voter that starts or stops leading broadcasts at once; the others
merge their changes for 100 ms. For the same reason a member waits 300 ms before it goes through another voter, and 125 to
250 ms before it redials a voter that nobody has just announced.

## What `duplicate` means after a resend

When copy 1 commits and its reply is lost, the next leader answers copy 2 with `duplicate`, as it would a true repeat.
Only an attempt ID stored in the log could tell them apart.

The first version cleared the flag unless the offset lay below what the member knew to be committed at the start. That was
wrong: an idle gateway's knowledge is up to 1 s old, so "append through one gateway, kill the leader, repeat through
another" would report both as new. The leader's flag now passes unchanged. `false` is always exact and occurs at most once for a
request ID; a first attempt that spans a failure can get `true`.

## Writing inline or in the background

`BenchmarkAppend`, bursts of 256 appends of 500 B, client and in-memory leader in one process with 4 threads. Three
alternating runs on an overloaded machine, so only the ratios within one table mean anything.

| Write policy | µs per append |
|---|---|
| Always on the caller's goroutine | 11.5 to 15.2 |
| Always on a background goroutine | 7.2 to 8.6 |
| **Inline, unless the previous request was under 100 µs ago** | 7.5 to 8.6 |

One append at a time took 58 to 77 µs under all three, so this benchmark does not show the gain expected from the inline
write in a sleeping gateway. It did show that the transport regrew its send buffer for each burst:

| Send buffers over 8 KiB | Bytes allocated per append | µs per append |
|---|---|---|
| Dropped when the queue empties | 3,510 to 3,669 | 10.5 to 13.0 |
| **Returned to a pool** | 1,435 to 1,602 | 5.9 to 7.0 |

## The cluster ID

A member adopts the ID from the first announcement that names a leader, not from the first of any kind. One voter started on
another cluster's disk never has a leader, so it cannot bind new members to that cluster.

## Goodput under overload

After twenty power losses in the second audit, two gateways acknowledged nothing for 51 s although events kept committing. Their only bound was 128 MiB of
pending appends, which is several seconds of queue on a slow path. Every copy expired before its reply arrived, and was retried.

We reproduced it with one gateway, a 2 s attempt timeout, and a link to the leader that carries about 6,000 appends/s. Single 15 s runs:

| Admission | Offered/s | Acknowledged/s after 4 s |
|---|---|---|
| Pending bytes only | 14,000 or 80,000 | 0 |
| Refuse once the send queue has exceeded 8 MiB for 250 ms | 80,000 | 0 |
| Refuse above what the connection answers in 500 ms | 14,000 or 80,000 | 6,000 |

Any fixed size is too long a queue for some link, and the send queue omits the kernel's buffers and the leader's own queue. Counting unanswered copies covers
all three. The limit lapses after 300 ms without a reply, so a paused leader still causes no refusal.

When the gateway's CPU is the limit instead, refusing costs nearly as much as forwarding. Goodput then still fell, from about 25,000/s to between 1,000 and 20,000.

## Redialing a silent kernel

After a 900 ms outage, TCP's next retransmission came at 1.4 s. With an outage every 2 s, that left too little time to clear the backlog.
A member now reads `TCP_INFO` 250 ms after an unanswered ping, and redials if data is in flight and nothing was acknowledged.
A paused leader's kernel acknowledges, so its connections stay. Connects then time out after 50 ms, and an eighth longer each time.

A voter that misses the leader's heartbeats says so, and members then do not send through it. Its copies would double the backlog.

| `quorlog-chaos run --peak` | Before | After |
|---|---|---|
| `leader-links-flap`, failed appends | 102,000 to 296,000 | 0, 0, 0 |
| `leader-links-flap`, elections | 1, 2, 1, 1 | 1, 1, 1 |
| `leader-loses-gateway-links`, those gateways' gap | 1.4 s | 450 ms |
| `leader-pauses`, backlog | up to 1,040 ms | 341 ms, with changes to the commit path too |

Two flapping runs at peak load on separate machines also had one election and no failed append.

The second election was not reproduced, in one run at peak load or 24 at 500/s, so its cause is inferred. The backlog saturated the machine, and
the voters had only 140 ms left to reconnect. The logs also showed that the deposed leader suspected its successor after 300 ms in every
outage, because it had seen no silence that would raise its allowance. It now raises it when it is deposed.
