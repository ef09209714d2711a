# What an append costs, and the limits that follow

The workload is one event of 522 bytes an append, with a request ID of 36 bytes. Counts come from reading the code. Times come from
profiles on 32-core AMD EPYC virtual machines, where a core is one hardware thread. `N` is the number of appends in a batch: about
2 at 5,000/s, 40 at 70,000/s and 900 when batches are full. `K` is the number in one packet: 1 from a gateway at peak load.

## Counts for each append

| Role | Packets in, out | System calls | Copies of the event | Bytes in, out | Syncs |
|---|---|---|---|---|---|
| Gateway | 2, 2 | 4 reads, half of them empty; 2 writes; 2 polls | 3, and 2 in the kernel | 630, 630 | 0 |
| Leader, clients' side | 1/K, 1/K | (2 reads, 1 write, 1 poll)/K | 1, and 1 in the kernel | 600, 30 | 0 |
| Leader, log's side | 4/N, 4/N or one for each MTU | (8 reads, 4 writes, disk write, sync, marker)/N | 1, compression, 1 of the result; 4 sends and the disk write | 600/N, 4 × stored | ≤ 1/N |
| Other voter | 1/N, 1/N, and the feed | (2 reads, 1 write, disk write, sync, marker)/N | Stored bytes only: 1, the receive and the disk write | stored, and stored for each child | ≤ 1/N |
| Follower | One frame in 4 ms for each parent, child and reader | 2 reads a frame, and 1 write for each receiver | Stored bytes only: 1, and 1 for each socket and the cache | stored, and stored for each receiver | 0 |

Stored bytes are 570 for random events. For JSON with zstd they are 190 at `N` = 32 and 172 at `N` = 512, of which the directory takes 48.

## Limits on the rate

| Resource | Capacity | Random bytes | JSON with zstd |
|---|---|---|---|
| Leader's outgoing link of 1 Gbit/s | 125 MB/s | 54,000/s | 160,000/s |
| Leader's incoming link of 1 Gbit/s | 125 MB/s | 208,000/s | 208,000/s |
| Leader's link of 10 Gbit/s | 1,250 MB/s | 540,000/s | 1,700,000/s |
| One disk for five voters, buffered | 650 MB/s sustained | 230,000/s | 750,000/s |
| The same with direct writes of 256 KiB to 1 MiB | 1,150 to 2,600 MB/s | 400,000 to 900,000/s | 1,300,000/s or more |
| The sequencing goroutine, the only serial step for each append | 1.3 µs at first | 750,000/s | 750,000/s |
| Compression, in parallel | 2.9 µs | | 340,000/s a core |
| The leader's sockets at `K` = 1 | About 30 µs in the kernel, with the wake-ups | 33,000/s a core | The same |
| A reader's decompression | 430 to 570 MB/s of events a core | | 1 GB/s needs 2 to 3 cores |

## Limits on the latency

An append needs six one-way hops (producer, gateway, leader, voter, and back) and the third fastest of five syncs. A sync of 32 KiB takes
0.7 ms, and a batch waits for half of the previous one on average. With about 50 µs for each hop on loopback, the median cannot be below 1.4 ms.
On a network with a round trip of 3 ms and a sync of 1.5 ms, with producers beside their gateways, it cannot be below 8 ms.

## The latency by hop on separate machines

Peak load with 24 relays, and producers on their own machines; [relay-topology](../decisions/relay-topology.md) has the method. Each row contains the next.
Cells are the p50 and p99 of one run, in ms.

| From request to reply, at | 40 hosts | 200 hosts | What the row adds to the next, at the median |
|---|---|---|---|
| The producer | 14.6, 67 | 12.8, 30 | 3 to 4: the generator's delay, and a round trip to the gateway |
| A gateway that uses a relay | 10.4, 41 | 10.1, 24 | 2: a round trip to the relay |
| The relay | 8.7, 27 | 8.1, 16 | 4: the wait for the next write (1, derived), and a round trip through the leader's tunnel |
| The leader | 4.4, 8.7 | 4.4, 7.9 | On 40 hosts a batch took 3.5 on average from proposal to commit, and a sync about 1 on three voters |
| For comparison, the bare commit path | 6.3, 21 | 6.4, 21 | |

The leader has a third of the median, and at most a quarter of the p99. The rest of the tail arises on the small machines, mostly on those that lose CPU time to their hypervisors:
on 40 hosts the relays' p99 ranged from under 10 to 117 ms. The leader's tunnel saturates near 26,000 outgoing packets a second, and replication then waits in the same queue.

## What follows

- At peak load the leader's cost is packets, not bytes: sockets take ten times as long as compression.
- Compression is what lets peak load fit 1 Gbit/s, and a million appends a second fit one disk.
- A million appends a second leave the sequencing goroutine 1 µs, so it must touch no payload, socket or callback.
- The tail is not in this table. It comes from pauses, which `commit-path.md` treats.

## Where the CPU time goes with many connections

100 gateways took 15,000 JSON appends a second on loopback, on a shared machine with a load average of 100 to 140. That inflates every time, so compare
only shares and counts. Batches are small at this rate, so the costs of a batch weigh more than at peak load. The shares are from one `perf` profile of 6 s.

| Part | Leader, 8 threads | Gateways |
|---|---|---|
| Socket writes, which on loopback include delivery and the receiver's wake-up | 24%: 15 for replies, 9 for the other voters and the feed | 24% |
| Go's scheduler: sleeping, waking threads, polling | 24% | 39% |
| Socket reads | 8% | 15% |
| Encoding and compressing batches | 9% | |
| Writing and syncing the log | 6% | |
| Sequencing | 4% | |
| Everything else, the runtime's monitor thread included | 25% | 22% |
| Reads, writes and thread sleeps for each append | 2.2, 1.5, 1.2 | 3.2, 1.6, 1.6 |

Three alternating runs each, in µs of CPU time for each append:

| Variant | Leader | Its thread sleeps for each append | Kept |
|---|---|---|---|
| Unchanged, 8 threads | 127, 118, 142 | 1.9, 1.6, 1.8 | |
| One goroutine writes the replies of eight connections, local ones included | 138, 99, 134 | 1.9, 1.3, 1.8 | No: no gain beyond the noise, and it delays replies |
| `--threads 2` | 84, 81, 96 | 0.7, 0.7, 0.8 | No: its effect on p99 was not measured |

The gateways took 122 to 153 µs in these runs.

- Over half of both profiles is packets and wake-ups, and no function of ours has more than a few percent. No local change can halve the leader's time.
- Idle threads cost the leader a third of its time, because the runtime wakes one for each packet. A voter with two CPUs gets that saving by itself.
  At peak load, [two threads quadruple p99](../decisions/wakeup-coalescing.md#the-leader-at-peak-load).
- The rest needs fewer packets (`K` above 1), which [relays](../decisions/relays.md) provide between hosts.
- Skipping the empty read after a short one was not built. All reads together spend under 6% in the kernel, and with edge-triggered polling it would miss an end of stream that arrives with the data.
