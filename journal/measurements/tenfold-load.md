# The tenfold load on the path of blocks

**700,000 appends a second held for two minutes with twelve followers, and [every receipt was verified](#verified-and-overloaded). The targets for latency and lag are missed.**
The p99 was 82 ms in a typical second and 2.7 s over the run, against 50 ms. Followers lagged by 3 to 10 s at p99, against 250 ms.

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
9. With a backlog the leader stored 630,000 a second beside 1.7 idle cores. Does the credit hold it back, and what do larger frames from the relays save it? One machine cannot run 600 gateways at that rate, and has no tunnel. Five voters and 15 load hosts answer that.
10. Does the result hold 700,000 a second for two minutes with twelve followers, and how fast does it recover from a pause?
11. Is every receipt of such a run right, and what are its percentiles and the followers' lag? Does the read gate keep the goodput at 1.25 and 3 times the capacity, with a pause of the leader? One machine cannot offer those rates through 600 gateways, so this takes the same 32.

## Verified, and overloaded

`5ff9339f` ran with the method below on 32 of 34 machines, and followers had caches of 20 GiB. The voters were five of the fastest in a test of 6 s. Processors differed by up to 1.7 times, and all traffic passed a tunnel.
These are all four runs, in their order. Percentiles of all hosts are upper bounds, 9% apart, and omit the first 5 s.

    scripts/measure-host ... --separate-followers --rate 700000 --duration 122 -- --timeout 60s --keys 1000000 --topics parcel-scans,payments

| 700,000 a second for 122 s | Result | Target |
|---|---|---|
| Stored | 85.4 million, which is 700,000 a second. No append failed, 7.5 million attempts were refused and retried, and there was no election. | 700,000 |
| Verified | By all 27 generators, 39 to 65 s after the load | Every receipt |
| Latency of all hosts | p50 46 ms, p99 **2.7 s**, p99.9 5.0 s. The slowest append took 10.2 s. | p99 of 50 ms |
| Median host in the median second | p50 32 ms, p99 **82 ms**. That host's p99 was at most 50 ms in 15 seconds, and over 200 ms in 42. | |
| Follower lag at p99: half, 90%, last | **5.0, 8.0, 10.4 s** | 250 ms |
| Leader | 8.0 µs for an append; 2.2 idle cores, and 0.2 withheld | |

Two episodes make the p99. In seconds 25 to 33 the leader stored 649,000 a second, and in seconds 59 to 71 it stored 625,000. Commits then took about 30 ms instead of 7 to 12, and the backlogs drained at 756,000 to 779,000.
In the first, one voter lost 1.3 cores, but it lost as many in good seconds. In the second, the leader lost 0.7, and its syncs took 1.9 ms instead of 0.6. We did not isolate either cause.

Every follower lagged, also those with five idle cores. A feed is one TCP stream, which carries 150 to 200 MB/s here, and the log grew by 140 MB/s, or 160 while a backlog drained. We believe that a late follower therefore catches up slowly, but did not test that.

### Overload with a pause

    scripts/measure-host ... --separate-followers --rate RATE --duration 14 --pause-leader-at 5 -- --timeout 2s --keys 1000000 --topics parcel-scans,payments

The rates are 1.25 and 3 times a capacity of 800,000. Refused appends are retried for 2 s, and the leader pauses for 900 ms. No run had an election.

| Offered a second | 1,000,000 | 2,400,000 | 1,000,000 again |
|---|---|---|---|
| Acknowledged a second, over the whole load | 714,000 | 674,000 | **443,000** |
| Stored a second: seconds 2 to 5; 7 to 14, after the pause | 875,000; 757,000 | 726,000; 792,000 | **439,000; 520,000** |
| Failed after 2 s, of those offered | 21% | 67% | 49% |
| Mean commit after the pause, ms | 31 | 26 | 37 |
| Cores withheld from the leader; from the worst other voter | 0.0; 1.4 | 0.2; 2.4 | 1.2; 2.4 |
| Verified | **By 12 of 27 generators**, with 3,400 receipts | Yes | Yes |

The first two runs kept 95 and 99% of the capacity after the pause, although the first fell to 692,000 in its last four seconds. At 2,400,000 the load hosts had only one idle core.
**The third kept 65%,** and was as slow before the pause. Its leader lost up to 2.3 cores in single seconds, and the rate rose to 800,000 in the last, when it lost 0.2. That is the known limit of [a leader that loses CPU time](#other-loads).

The first run's check was incomplete through a defect of the generator, and found no violation. One follower lagged by 14 s, and a single read from it used up the timeout of 2 s. A read now has time to try every member, and the third run has only that change.

### Making the verification finish

Each generator reads the whole log, because a second copy of one of its appends could be anywhere. All 27 read it from the five voters: 460 GB, or at least 140 s at a tunnel's best 640 MB/s. That [had not finished after 400 s](#with-the-read-gate).
Checking another generator's event takes 0.46 µs besides decompression, or 40 s of CPU time for this log, on eight cores.

| Option | Bytes between machines | Verdict |
|---|---|---|
| Skip other generators' events without decoding them | 460 GB from 5 machines | Not built, because it saves no bytes |
| Exchange digests or receipts, and read the log once | 17 GB | Not built. It needs a protocol between generators, and a digest names no wrong receipt. |
| **Read the host's own follower, or else all followers and voters** | 260 GB from 17 machines | 39 to 65 s, and the checker is unchanged |

Streams take ranges of 200,000 events from a shared counter, so a slow member serves fewer. They reuse their buffers now; we did not measure that by itself.
The chained checksum at the end of each range must equal that of a voter's batch, so a follower cannot vouch for its own tail.
This does not show that the voters can still read every old byte from their disks. A generator without `--member-host`, as in the chaos scenarios, therefore still reads only voters.

## With the read gate

`c2d7469e` has [the read gate](../decisions/read-gate.md) and [larger frames](../decisions/leader-cpu.md#with-a-backlog). It ran with the method below on 32 of 35 machines, and the voters were those that had lost the least CPU time. Each row is one run.
Processors differed by up to a third, and all traffic passed a tunnel. "Typical" is the median host in the median second.

    scripts/measure-host ... --separate-followers --rate 700000 --duration 125 -- --timeout 60s --keys 1000000 --topics parcel-scans,payments

| Run | Result | Verified |
|---|---|---|
| 700,000 for 125 s | 87.1 million stored, which is 697,000 a second, with no failed append and no election. Typical p50 34 ms, and p99 77 ms. The median host's p99 was at most 50 ms in 13 seconds, and **over 200 ms in 29**, up to 2.0 s. | **No** |
| 700,000, and the leader pauses for 900 ms | No election. The median host's p99 was 1.0 to 2.9 s, and 62 ms **after 10 s**. | No |
| Peak load for 12 s | p50 7.5 ms and p99 36 ms from the fifth second; typical p99 12 ms | Yes |
| The same with `781a785` | 8.2 and 46 ms; 14 ms | Yes |

Each of the 27 generators reads the whole log of 17 GB back, and none had finished after 400 s, when the machines' budget ended. They report the followers' lag and the percentiles of the whole run only afterwards, so those are **missing** too.

The leader took 8.1 µs for an append, had 2.1 idle cores, and lost 0.15. Its capacity on such machines is 750,000 to 900,000, so any disturbance leaves a backlog for seconds. Two caused nearly all slow seconds:

- **Seconds 11 to 22:** the hypervisors withheld 3 to 5 cores from two voters, and up to one from the leader.
- **From second 107 to the end,** with about 680,000 stored: a read of the leader's disk took 1 to 3 ms instead of 0.1, and it made 2,000 a second for lookups and merges. Blocks wait for those lookups, which may have held their connections back. We did not isolate that.

### Other loads

These ran on five voters and 15 or 17 load hosts without followers, and were not verified.

| Run | Result |
|---|---|
| 700,000 for 105 s, with `--stop-voter 16 66` | The voter returned 36 million events, or about 7 GB, behind. No election, 700,000 stored, and a typical p99 of about 65 ms. It copied 220 MB/s against the log's 130, and had made up half when the load ended. Disks of 25 GB do not allow a backlog of 30. |
| `--payload random`, 450,000 offered | 350,000 a second. The leader had 3.7 idle cores, and its tunnel carried 640 MB/s. |
| 700,000 for 110 s on a leader that lost four cores throughout | **138,000 a second,** and appends failed after 60 s. It kept its role, because an overloaded leader's delay counts as its own work. The build lacked the last two fixes of the gate. |

A handover for withheld CPU time is not built. Voters would have to state that time in their probes, and transfer only to one that loses less.

One 32-core machine ran 16 gateways and 4 followers without TLS, at 700,000 offered for 5 s, in turn and three times. All runs were verified. Its CPUs waited 244 to 385 s for the host in each round of 60 s, so only the ratios mean anything.

| Log | Thousands a second |
|---|---|
| Empty | 416, 345, 317 |
| With an archive in a directory, and `--archive-interval 1s` | 410, 372, 340 |
| With a billion random request IDs (`scripts/bench-history DIR 1000000000 4 16`) | 277, 271, 309 |

## Method

It is that of [the first table](where-the-time-goes.md), with `8d04e3bb`: five voters, 15 hosts with 40 gateways and a generator each, and twelve followers on machines of their own, all with 8 cores.
The voters were the machines that had lost the least CPU time in the preceding runs. Each column is one run.

    scripts/measure-host ... --separate-followers --rate 550000 --duration 132 --pause-leader-at 121 -- --timeout 60s --keys 1000000 --topics parcel-scans,payments

The third column is `187e23dd` with counters, on another set of machines, where 24 hosts had 25 gateways each and twelve of them also a follower. Runs that ended with the load were not verified, and have only each host's figures for each second.

## The limit

An append takes 200 bytes in each of the leader's two copies, and 250 of each voter's disk. One append needs three round trips of 2 ms and a sync, so 6.5 ms.

| Resource | Capacity | Appends a second |
|---|---|---|
| The leader's eight cores, with the kernel and the tunnel | [5.6 µs for an append at least](../decisions/leader-cpu.md#the-roofline); measured 7.8 in the third column, and 10.4 in the second | **1,400,000** |
| [Four streams](../decisions/striping.md) to each of two voters | 150 to 200 MB/s each, with the hypervisor's load | 750,000 to 1,000,000 |

## The table

Times in the histograms of members are upper bounds, in powers of two. "Half, 90%, last" are over the hosts. Machine figures omit the first 5 s, and those of the second column include its pause.

| Offered a second | 70,000 | **550,000** | 700,000, other machines | 700,000 |
|---|---|---|---|---|
| Length of the load | 14 s | **120 s**, and 12 s with a pause | 25 s | 14 s |
| Stored a second | 70,000 | 549,000 | 697,000 | 667,000 |
| Verified | Yes | Yes, 72.6 million receipts, none failed | No | No |
| Time for the whole job; the limit is the load's length plus 0.01 s | 14.06 s | 137.2 s | Not finished | Not finished |
| Connecting, ms: half, 90%, last | 146, 208, 230 | 133, 153, 175 | | |
| From the load's end to its last receipt, ms | 18, 32, 41 | 786, 842, 5,161, with the pause's backlog | | |
| Follower lag at p99, ms | 1, 85, 90 | 1,325, 6,864, 6,936 | | |
| One append at the producer, ms: p50, p99, p99.9 | 14, 55, 93 | **30, 120, 156** before the pause | In a typical second, 25 and 51 on the median host, and a p99 of 240 on the worst | 622 and 1,857 in the last second |
| Of that, from arrival at the gateway to its answer: p50, p99 | 16, 64 | 32, 2,048 with the pause | 32, 256 | 1,024, 1,024 for each attempt |
| Of that, from the batch's proposal to its commit | 4, 16 | 16, 64 | 8, 64 | 32, 64 |
| Of that, one synced write | 0.5, 4 | 1, 4 | 0.5, 4 | 1, 8 |
| Leader's cores: computing; in the kernel, mostly sending; idle; withheld | 1.8; 2.1; 3.1; 0.9 | 3.4; 2.3; 2.1; 0.1 | 3.2; 2.2; 2.4; 0.0 | 4.0; 2.2; 1.7; 0.0 |
| Leader's link, MB/s in and out; its disk's busy time | 44, 60; 34% | 136, 227; 27% | 150, 284; 31% | 148, 260; 29% |
| Leader's process: its sequencing goroutine's cores; its share for compressing | | 0.37; 11% | 0.38; 8% | |
| Another voter's cores, the same four, median | 0.4; 0.9; 6.5; 0.3 | 0.8; 1.4; 5.5; 0.2 | 0.7; 1.4; 5.4; 0.5 | 0.9; 1.4; 5.2; 0.4 |
| A gateway host's cores, the same four, median | 0.7; 1.1; 5.0; 1.1 | 1.8; 1.7; 4.0; 0.3 | 1.3; 1.2; 3.8; 1.3 | 2.4; 2.1; 2.5; 0.6 |
| A follower host's cores, the same four, median | 0.3; 0.4; 7.2; 0.2 | 0.6; 1.4; 4.8; 0.8 | 1.8; 2.4; 2.3; 1.2, with gateways | 0.6; 1.3; 5.1; 0.8 |

**The pause** of 900 ms at 550,000 a second caused no election and failed no append. The median host's p99 was still 1.4 s after eleven seconds, so the target of a normal p99 after 5 s is **missed**.

**Overload,** with timeouts of 2 s, for 12 s and not verified: 875,000 offered stored 707,000 a second, and 2,100,000 stored 747,000, from the third second on. There was no collapse and no election.
At 875,000 the last three seconds fell to 640,000, so a longer run may be lower. At 2,100,000 the gateway hosts had 0.9 idle cores.

### All other runs at these rates

| Machines | Offered | Stored a second | Cores withheld from the leader |
|---|---|---|---|
| Those of the third column, with a larger window | 700,000 | 700,000 for 20 s | 0.1 to 0.7 |
| The same, with separate followers | 700,000 | 690,000 for 7 s, then falling to 210,000 | 0.4, then up to 4.7 |
| The same, with the default and the larger window | 900,000 | 32,000 to 595,000; 409,000 to 833,000 | 0.6 to 5.4; 0.2 to 3.2 |
| An older processor, two choices of voters | 700,000 | 220,000 to 561,000, with a pause and no election; about 680,000 for 13 s, then 333,000 to 737,000 | 0.5 to 3.5; 0.1 to 3.8 |
| Those of the table, two other choices of voters | 700,000 | About 680,000; about 660,000 | 0 to 1.3; 0.1 |
| The same, `187e23dd` and then `8d04e3bb` | 700,000; 600,000 | About 350,000; about 410,000 | 1.6 to 3.2 |

The last row was to show whether the later build is slower than that of the third column. The hypervisor spoiled it, so that question is **open**.

## Why the last ones were last

- **Waiting for the commit.** In 29 of the 120 seconds the median host had a p99 of at most 50 ms. In those that we inspected, commits took 6 to 8 ms on average, against 9 to 20 ms in the slower ones. Voters lost up to two cores in single seconds.
- **Waiting for credit.** Once a backlog exists, the busiest producers wait 1 to 2 s, while one that sends little waits about 100 ms. The load starts at its full rate, and its first second leaves such a backlog.
- **A slower machine.** The followers had the machines that lost the most, up to 4 cores, and one sent 436 MB/s to its children. Their target of 250 ms is missed. In the third column the worst hosts were mostly those with a follower, which sent up to 774 MB/s.

## What stood in the way

The first and the third point led to [the later changes](#with-the-read-gate).

1. **A backlog lowers the capacity to about the target.** With one, the leader took 9.3 µs for an append and compressed for 12 to 17% of its time, because blocks get smaller, gateways bypass their relays, and frames lose appends. It still had 1.7 idle cores,
   and stored more at 2,100,000 offered than at 700,000, so the credit probably holds it back too. [A larger window and queue](../decisions/leader-cpu.md#a-larger-window-and-queue-did-not-pay) gained nothing while hypervisors were busy, and were not compared on quiet machines.
2. **A leader whose hypervisor withholds three to five cores keeps its role** while it is overloaded, although other voters lose none. Handing over would be worth more than any further microsecond.
3. **Small blocks.** Without a backlog, 6% of the appends arrive uncompressed, about seven at a time. Each such piece between two frames costs its own frame, and together they take 8% of the leader's time.
4. **The kernel and the tunnel** take two fifths of the leader's time, for 430 MB/s.

## Before striping and padding

### Method

It is that of [the first table](where-the-time-goes.md), with one generator for both versions. Twelve load hosts were full at 520,000 a second: each had 0.7 idle cores, and its 50 gateways took 3.7.
The table therefore has **twenty load hosts**, each with 30 gateways and a generator, and twelve of them with a follower.

Hypervisors withheld up to 5 cores of a machine, and which machines they were changed within minutes. Of 29 machines we dropped the four that lost half of their CPU time in a test of 5 s, and made five good ones the voters.
Each column is one run. Runs beyond the capacity were ended with the load, and so were not verified.

### The limit

An append takes 220 to 240 bytes into the leader, 204 in each copy out of it, and 265 of each voter's disk.

| Resource | Capacity on these machines | Appends a second |
|---|---|---|
| One TCP stream from the leader, beside a second one | 127 and 140 MB/s; 152 alone | **620,000** |
| Four streams to four voters | 423 MB/s in all | 520,000 with four copies |
| Four streams to one voter | 279 MB/s | Over 1,000,000 with two striped copies |
| The leader's eight cores, with the kernel and the tunnel | 10.7 µs for an append at 575,000 a second | 750,000 |

One append needs three round trips of 2 ms and a sync, so 6.5 ms.

### The table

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

### Why the last ones were last

- **Waiting for the commit.** Most seconds of the long run had a p50 of 30 to 55 ms and a p99 of 50 to 110 ms. Five times, goodput fell to 310,000 to 400,000 for one to six seconds, and the backlog then drained at 500,000 to 570,000.
  Those episodes make the p99. The leader had idle cores on average, and sent two copies, so each commit needs both forwarders' streams, which were three quarters full.
  Two voters lost 1.0 and 2.9 cores. We believe that this causes the episodes, but have no samples for single seconds.
- **Followers: a slower machine.** The three that lagged 9 to 17 s lost 1.9 to 2.8 cores. The two that lagged least, 0.5 and 0.6 s, fed no other host. The target of 250 ms is missed.
  A late follower takes a second feed to compare, so a root of the tree sent 383 MB/s where two copies are 184.

### What we changed

#### A collapse once the leader is the limit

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

#### Followers index keys without decompressing

The key index took 42% of a follower's CPU time, on one goroutine. A compressed batch of at least 128 events now lists its keys' hashes, in 6 bytes each.
Indexing fell from 1.56 to 0.09 µs for an event. The log grows by 3%, which counts against the limit above. Smaller batches and small events have no list.

#### The batches in flight follow the round trip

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

#### A voter's group commit grows with its backlog

Groups of 1 MiB would cap a voter with syncs of 8 ms at 130 MB/s. The limit now doubles up to 4 MiB while a backlog lasts. That is derived, and was not measured by itself.

### What did not pay

- **Two copies from a commit rate of 80 MB/s on,** as one more case in `updateCongestion`. It stored 575,000 against 547,000 at 700,000 offered, and 525,000 against 537,000 at 600,000.
  The [existing detection](../decisions/batch-forwarding.md) had already switched to two copies in each of those runs. A fixed rate would only be wrong on faster links.
- **CUBIC instead of BBR** carried 164 against 152 MB/s on one stream, and changed nothing that we could see at 350,000 a second.

### The same on better machines

`d860bc2a` ran with the same method on another set of machines, where one stream carried 179 MB/s. Every run was verified, and no append failed.

| Offered a second | Stored a second | p50; p99, ms | Leader's cores: idle; withheld |
|---|---|---|---|
| 550,000 for 12 s | 547,000 | 39; 110 | 2.1; 0.3 |
| 550,000 for 60 s | 513,000 | 2,720; 12,937 | 1.6; 1.0 |
| 700,000 for 12 s | 697,000 | 72; 572 | 1.9; 0.0 |
| 700,000 for 12 s | 672,000 | 101; 1,617 | 1.6; 0.1 |

The capacity of 550,000 was therefore a property of the first machines. Here the leader's CPU time is the limit, and each core that its hypervisor withheld cost 73,000 appends a second.
