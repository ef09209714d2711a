# The tenfold load on the path of blocks

**The target of 700,000 appends a second at a p99 of 50 ms is missed.** The cluster stores about 550,000 a second, and holds that under overload. It ran 450,000 for two minutes with no failed append, but with a p99 of 1.9 s.
One TCP stream between two voters is the first limit, and machines whose hypervisors withhold cores make the tail.

## The questions

With [blocks](../decisions/blocks.md), one 32-core machine no longer saturates the leader: its gateways and generator run out of CPU first. These questions therefore needed separate machines.

1. At 700,000 appends a second through 600 gateways, which role is the limit now, and where does its time go?
2. Do the leader's links, the voters' disks and the twelve followers keep up, when each has a machine of its own?
3. With the voters in three regions, how many round trips does a commit take at 140,000 a second?
4. What limits the cluster once the load hosts have idle cores?
5. Should the leader send two copies from a fixed rate on, instead of waiting for a congestion?
6. With striped connections and a leader that compresses nothing twice, what limits the rate, and what makes the p99? One machine has no tunnel, no limit for one stream, and too few cores for 600 gateways.
7. Why does a commit take 30 ms at that rate, with round trips of 2 ms and syncs of 1 ms? Five voters and six hosts with a few large gateways suffice for that.
8. Do the window of 16 MiB and the queue of 128 MiB cap the rate when hypervisors delay commits? The same small cluster answers that.

## Method

It is that of [the first table](where-the-time-goes.md), with one generator for both versions. Twelve load hosts were full at 520,000 a second: each had 0.7 idle cores, and its 50 gateways took 3.7.
The table therefore has **twenty load hosts**, each with 30 gateways and a generator, and twelve of them with a follower.

Hypervisors withheld up to 5 cores of a machine, and which machines they were changed within minutes. Of 29 machines we dropped the four that lost half of their CPU time in a test of 5 s, and made five good ones the voters.
Each column is one run. Runs beyond the capacity were ended with the load, and so were not verified.

## The limit

An append takes 220 to 240 bytes into the leader, 204 in each copy out of it, and 265 of each voter's disk.

| Resource | Capacity on these machines | Appends a second |
|---|---|---|
| One TCP stream from the leader, beside a second one | 127 and 140 MB/s; 152 alone | **620,000** |
| Four streams to four voters | 423 MB/s in all | 520,000 with four copies |
| Four streams to one voter | 279 MB/s | Over 1,000,000 with two striped copies |
| The leader's eight cores, with the kernel and the tunnel | 10.7 µs for an append at 575,000 a second | 750,000 |

One append needs three round trips of 2 ms and a sync, so 6.5 ms.

## The table

Times in the histograms of members are upper bounds, in powers of two. "Half, 90%, last" are over the load hosts. Machine figures omit the first 5 s.

| Offered a second | 70,000, v0.3.0 | 70,000 | 450,000, v0.3.0 | **450,000** | 700,000 |
|---|---|---|---|---|---|
| Length of the load | 12 s | 12 s | 12 s | **120 s** | 12 s |
| Stored a second | 70,000 | 70,000 | 420,000, falling to 174,000 | 450,000 | 547,000 |
| Time for the whole job; the limit is the load's length plus 0.01 s | 12.03 s | 12.03 s | Not finished | 120.18 s | Not finished |
| Connecting, ms: half, 90%, last | 119, 144, 478 | 110, 128, 154 | | 118, 182, 251 | |
| From the load's end to its last receipt, ms | 11, 16, 31 | 15, 22, 31 | | 110, 175, 181 | |
| Follower lag at p99, ms | 17, 88, 138 | 8, 14, 16 | | 1,947, 10,485, 17,083 | |
| One append at the producer, ms: p50, p99 | 16, 60 | 21, 55 | 2,509, 5,170 in the 12th second | 60, 1,923 | 1,983, 3,476 in the 12th second |
| Of that, from arrival at the gateway to its answer | 16, 64 | 32, 64 | 512, 2,048 | 64, 1,024 | 1,024, 2,048 |
| Of that, from the batch's proposal to its commit | 8, 16 | 8, 16 | 64, 128 | 16, 128 | 64, 128 |
| Of that, one synced write | 1, 4 | 0.5, 4 | 1, 16 | 1, 8 | 1, 8 |
| Leader's cores: computing; in the kernel, mostly sending; idle; withheld | 1.4; 1.7; 3.2; 1.6 | 1.3; 1.7; 3.3; 1.8 | 5.0; 1.9; 0.8; 0.3 | 3.6; 2.0; 2.0; 0.3 | 4.0; 2.0; 1.8; 0.2 |
| Leader's link, MB/s in and out; its disk's busy time | 47, 57; 31% | 33, 60; 40% | 248, 117; 16% | 109, 189; 29% | 120, 228; 26% |
| Another voter's cores, the same four, median | | | | 0.7; 1.2; 5.2; 0.8 | 0.8; 1.3; 5.3; 0.4 |
| Cores of a load host with a follower, the same four, median | | | | 2.0; 2.2; 2.4; 0.9 | 2.7; 3.3; 1.1; 0.5 |
| Of those: 30 gateways; follower; generator | | | | 2.1; 0.8; 1.0 | 2.7; 1.1; 1.4 |

In the long run, 19 of the 20 generators verified the whole log and their 51.3 million receipts. None of their appends failed, 3.0 million attempts were refused and retried, and the leader did not change.
The twentieth had not finished its check four minutes after the load, and is missing from the figures. Its host lost 4.5 cores, and its follower received 58 of the log's 92 MB/s.

**Peak load is no faster than with v0.3.0.** Its p50 was 2 to 9 ms higher in each second, with the same commit time, so members wait longer before they send.

## Why the last ones were last

- **Waiting for the commit.** Most seconds of the long run had a p50 of 30 to 55 ms and a p99 of 50 to 110 ms. Five times, goodput fell to 310,000 to 400,000 for one to six seconds, and the backlog then drained at 500,000 to 570,000.
  Those episodes make the p99. The leader had idle cores on average, and sent two copies, so each commit needs both forwarders' streams, which were three quarters full.
  Two voters lost 1.0 and 2.9 cores. We believe that this causes the episodes, but have no samples for single seconds.
- **Followers: a slower machine.** The three that lagged 9 to 17 s lost 1.9 to 2.8 cores. The two that lagged least, 0.5 and 0.6 s, fed no other host. The target of 250 ms is missed.
  A late follower takes a second feed to compare, so a root of the tree sent 383 MB/s where two copies are 184.

## What we changed

### A collapse once the leader is the limit

The first trial hid it, because its load hosts were the limit. With 24 hosts, goodput at 700,000 offered fell to 160,000 within two seconds, in two runs of two. One of two runs at 500,000 collapsed after eight seconds.

The credit falls when appends stay in the leader for 200 ms, but at this rate its queue of 128 MiB is full by then. A refusal follows the decoding, and frees the sender's credit at once.
The leader decoded about eight appends for each that it stored, in 347 MB/s. Its readers were always runnable, so the sequencing goroutine got 0.45 cores, about one reader's share.

| Option | Stored a second | Bytes into the leader for each | Cores withheld from the leader |
|---|---|---|---|
| None | 164,000 | 2,100 | 0.3 |
| Readers wait while the queue is half full (`4b48b75a`) | About 140,000, then a stall of 3 s; about 170,000 | About 800 in the second run | 3.9; 2.7 |
| They wait from an eighth | About 290,000 | About 500 | 1.1 |
| They wait from half, and the credit bounds the backlog to 24 MiB | About 190,000 | 250 | 3.7 |
| **Only the credit, at a quarter of the queue** | 547,000; 575,000 with two copies from the start | 220 | 0.2 |

The leaders differed too much to compare the rates, but the bytes show the waste. We believe that gateways took the wait for a slow relay, and sent uncompressed copies directly. `b6214aa5` removes the wait.

### Followers index keys without decompressing

The key index took 42% of a follower's CPU time, on one goroutine. A compressed batch of at least 128 events now lists its keys' hashes, in 6 bytes each.
Indexing fell from 1.56 to 0.09 µs for an event. The log grows by 3%, which counts against the limit above. Smaller batches and small events have no list.

### The batches in flight follow the round trip

A partial batch waited until it had a quarter as many appends as were in flight, or as many on a leader with few threads. It is now also due after 2 ms, or a 24th of a commit.
The window of 16 MiB grows to twice the bandwidth-delay product, up to 64 MiB. Our first rule, the bytes of the last 100 ms, let a queue raise it, and `TestGoodputIsFlatUnderOverload` refuted that.

The smaller batches made `TestPausedLeaderInAnOverloadGetsNoAppendsThatExpire` fail with six seeds of six, and it had failed with two of them before. What was replicated during the pause commits at once, which showed eleven times the link's rate.
The true rate then passed for slow commits, and the credit was lifted. One sample now raises the best rate by at most an eighth, and nine seeds of nine pass.

With the leader in region B, 70 ms from A and 20 ms from C, at 140,000 a second on twelve load hosts. Figures are ranges over a region's four hosts, and no run was verified:

| | Mean commit, ms | p50 from A; B; C | p99 from A; B; C |
|---|---|---|---|
| Necessary | 20 | 90; 20; 40 | |
| Before, without zones | 26.2 | 126 to 152; 58 to 61, and 714; 75 to 76 | 153 to 213; 83 to 87, and 1,057; 99 to 100 |
| After, with zones, on other machines | 21.5 | 110 to 131; 37 to 96; 64 to 115 | 130 to 195; 54 to 282; 96 to 299 |

A commit takes one round trip. The best hosts of A and B are within the necessary time plus 50 ms at p99, and most hosts are not. An earlier run of the new code stored only about 100,000 a second, on a leader that lost 4.3 cores and kept its role.

### A voter's group commit grows with its backlog

Groups of 1 MiB would cap a voter with syncs of 8 ms at 130 MB/s. The limit now doubles up to 4 MiB while a backlog lasts. That is derived, and was not measured by itself.

## What did not pay

- **Two copies from a commit rate of 80 MB/s on,** as one more case in `updateCongestion`. It stored 575,000 against 547,000 at 700,000 offered, and 525,000 against 537,000 at 600,000.
  The [existing detection](../decisions/batch-forwarding.md) had already switched to two copies in each of those runs. A fixed rate would only be wrong on faster links.
- **CUBIC instead of BBR** carried 164 against 152 MB/s on one stream, and changed nothing that we could see at 350,000 a second.

## The same on better machines

`d860bc2a` ran with the same method on another set of machines, where one stream carried 179 MB/s. Every run was verified, and no append failed.

| Offered a second | Stored a second | p50; p99, ms | Leader's cores: idle; withheld |
|---|---|---|---|
| 550,000 for 12 s | 547,000 | 39; 110 | 2.1; 0.3 |
| 550,000 for 60 s | 513,000 | 2,720; 12,937 | 1.6; 1.0 |
| 700,000 for 12 s | 697,000 | 72; 572 | 1.9; 0.0 |
| 700,000 for 12 s | 672,000 | 101; 1,617 | 1.6; 0.1 |

The capacity of 550,000 was therefore a property of the first machines. Here the leader's CPU time is the limit, and each core that its hypervisor withheld cost 73,000 appends a second.

## What stands in the way

1. One stream to each voter. Four carried 1.8 times as much, but the receiver must restore the order of the leader's messages. That is not built. The feed has the same limit.
2. The leader's CPU, from about 750,000. It still compresses for 13 to 16% of its time, because a frame that loses an append, or that two batches share, is compressed again.
3. Followers on starved hosts add load to their parents, and a voter that falls 32 MiB behind, which is 300 ms, leaves replication and catches up slowly.
4. Waiting in gateways and relays. At 350,000 a second, a commit took 9 ms of a p50 of 55.
