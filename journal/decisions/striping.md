# Several TCP streams for one connection

## Problem

At the tenfold load each copy of the log is 130 to 140 MB/s. Between virtual machines one TCP stream carried 127 to 180 MB/s, and four carried 1.8 times as much ([the tenfold load](../measurements/tenfold-load.md)).
Raft's batches and the feed each had one stream. A voter that fell 16 MiB behind, which is 130 ms, also left replication.

## Options

| Option | Why not, or why |
|---|---|
| Raft accepts batches out of order | The probe for losses and the requests to forwarders rely on the order. The feed would need its own version. Not built. |
| Sequence numbers, and a buffer at the receiver | A lost stream leaves a gap that needs its own timeout. Not built. |
| Each frame is split over all streams | It needs a copy at the receiver, and each frame waits for the slowest stream. Not built. |
| **The sender states when it changes the stream** | After 96 KiB it appends an empty frame to the same write, and continues on the next stream. The receiver follows. No user of the connection changes. |

The further streams are dialed only once a connection has carried 32 MiB in 600 ms. A cluster at peak load therefore has no more connections, and takes no larger share of a slow link.

Each stream has a goroutine that reads it. Our first design had none, because the kernel buffers the streams that are not due. It could hang: if a stream loses the last frames
and the load then stops, the sender never writes to it again, and so never sees its error.

## Measurements

A test program sent messages of 150 KB from one 8-core machine to two others, for 2 or 3 s. Latency is until the acknowledgement of a message and all earlier ones, for the worse peer.
The rows of each group are in the order of the runs.

| MB/s to each | Streams, algorithm | Carried | p50; p99, ms | Cores withheld from the sender |
|---|---|---|---|---|
| 130 | 1, BBR | 99 | 499; 947 | 1.4 |
| | 2, 4 and 8, BBR | 130 | 7; 27, then 10; 145, then 3; 7 | 1.8, 1.7, 0.6 |
| | 1, 2, 4 and 8, CUBIC | 130 | 3; 7 to 12 | 0.2 to 0.3 |
| 170, two rounds | 1: BBR, CUBIC, Reno | 156, 123, 118, then 152, 148, 143 | Growing | 0.3 to 0.6 |
| | 4: BBR, CUBIC, Reno | 153, 149, 165, then 170, 162, 161 | 3; 162 at best | 0.4 to 0.7 |

**Wrong guess:** after the first group we believed that BBR was the limit. Its runs had only coincided with a busy hypervisor, and the alternating runs show no difference. The product sets no algorithm.

In the product, with the leader's CPU as the limit, 700,000 offered gave the same 550,000 a second with and without stripes. Commits took 18 to 23 ms with them, and 22 to 35 ms without, in one run each.

## A voter that is a second behind

The leader and the forwarders now also keep the batches of the last 1.1 s, while their tails stay within half of the backlog's memory. That is what 16 MiB were at peak load.
Our first rule compared the batches' timestamps. It let any burst stay in memory until the next commit, and be resent on the leader's link. The limit is now the least that was committed in each of the last four periods.
