# Where the time goes at the tenfold load

## The question

Before the write path is redesigned: at 700,000 appends a second through 600 gateways, which machines are busy, with what, and which finish last?
One 32-core machine cannot answer that, because its gateways, generator and voters compete for the same CPUs and share one disk.
The smallest cluster that can has five voters of 8 cores, and twelve such hosts for the gateways and generators.
A second question needs the same machines: does goodput still fall beyond the capacity, now that [expiring appends are refused](../decisions/overload-collapse.md)?

## Method

Seventeen virtual machines with 8 cores of AMD EPYC, at least 2 ms apart. Twelve hosts each run 50 gateways, a follower with one reader, and a generator with 750 producers.
TLS, tokens, JSON events, keys, two topics, random IDs and 1% resends, for 12 s. Refused appends are retried for 60 s. Traffic crosses tunnels that use the machines' own cores,
and the hypervisors withheld up to 3.9 cores of a host. Each column is one run, so differences under a factor of two in latency mean little.

    scripts/measure-host --hosts HOSTS --index N --start TIME --rate 700000 --duration 12 ... -- --timeout 60s --keys 1000000 --topics parcel-scans,payments
    scripts/summarize-hosts OUTPUT_DIRECTORY...

The build is `9a8e1e56`, whose write path is that of v0.3.0 with the first overload fixes. Machine figures cover the last 7 s of the load.

## The limit

An append takes 670 bytes into the leader, 180 bytes in each copy out of it, and 226 bytes of each voter's disk. The capacities were measured on the same machines.

| Resource | Capacity | Appends a second |
|---|---|---|
| Into the leader, eight TCP streams | 680 MB/s | **1,010,000** |
| Out of the leader, four streams | 738 MB/s | 1,020,000 with four copies; 2,050,000 with two |
| The slowest voter's disk, synced writes of 1 MiB | 414 MB/s | 1,830,000 |

The links therefore carry the tenfold load with 30% to spare, and its 8.4 million appends need at least 8.3 s. Offered over 12 s, they could all be answered after 12.01 s:
one append needs two round trips of 2 ms and a sync of 0.5 ms, and a third round trip through a relay, so 4.5 to 6.5 ms.

## The table

Times in the histograms of members are upper bounds, in powers of two. "Half, 90%, last" are over the twelve hosts.

| Offered a second | 70,000 | 210,000 | 350,000 | **700,000** | 700,000, [after the fixes](../decisions/overload-collapse.md#a-second-collapse-at-full-size) |
|---|---|---|---|---|---|
| Time for the whole job; the limit is 12.01 s | 12.02 s | 12.02 s | 12.19 s | **Not finished.** In each of two runs, a quarter or more of the appends were still unanswered after 60 s. | 27.4 s |
| Connecting, ms: half, 90%, last | 205, 234, 295 | 162, 258, 267 | 160, 191, 325 | | 197, 238, 318 |
| From the load's end to its last receipt, ms: half, 90%, last | 9, 14, 24 | 16, 23, 24 | 103, 181, 190 | No host finished | 12,831, 13,327, 15,381 |
| Follower lag at p99, ms: half, 90%, last | 8, 123, 175 | 32, 121, 225 | 253, 2,166, 3,010 | | 7,826, 12,586, 13,903 |
| One append at the producer, ms: p50, p99 | 13, 110 | 23, 93 | 131, 404 | 6,900 and 10,200 on one host in the 12th second | 9,100, 18,300 |
| Of that, from arrival at the gateway to its answer | 16, 64 | 32, 128 | 128, 512 | 512, 2,048 for each attempt | 256, 2,048 for each attempt |
| Of that, from the batch's proposal to its commit | 8, 8 | 8, 32 | 32, 64 | 32, 128 | 64, 128 |
| Of that, one synced write | 2, 8 | 2, 8 | 2, 16 | 2, 16 | 2, 16 |
| Leader's cores: computing; in the kernel, mostly sending; idle; withheld | 1.5; 2.0; 3.5; 0.9 | 2.9; 1.9; 2.6; 0.3 | 4.3; 1.9; 1.5; 0.2 | 4.6; 2.0; 1.2; 0.1 | 5.0; 2.0; 0.8; 0.2 |
| Leader's link, MB/s in and out; its disk's busy time | 48, 58; 37% | 138, 161; 21% | 232, 141; 13% | 189, 108; 15% | 329, 143; 16% |
| Another voter's cores, the same four, median | 0.3; 0.9; 6.4; 0.3 | 0.4; 1.0; 6.2; 0.1 | 0.4; 1.0; 6.2; 0.2 | 0.4; 1.0; 6.3; 0.2 | 0.5; 1.2; 6.3; 0.0 |
| A gateway host's cores, the same four, median | 1.0; 1.4; 4.9; 0.3 | 1.9; 2.3; 3.0; 0.3 | 2.7; 3.0; 1.5; 0.4 | 4.8; 2.4; 0.6; 0.1 | 4.2; 3.1; 0.4; 0.3 |
| Of those: 50 gateways; follower; generator | 1.6; 0.3; 0.5 | 2.5; 0.6; 1.0 | 3.0; 1.0; 1.4 | 4.1; 0.7; 1.7 | 3.7; 1.0; 1.7 |
| Leader's profile: compressing; requests; confirming duplicates | | | 30%; 25%; 12% | 16%; 21%; 26% | 30%; 36%; 1% |

Each run up to 350,000 a second was verified and failed no append. v0.3.0 also held 350,000 a second on these machines, with a p50 of 51 ms and a p99 of 202 ms.
Whether the higher figures above are noise or a cost of the overload fixes is not known.

The last column is `63ca2c90`, on another set of such machines. It was verified, and failed no append. There, 350,000 a second had a p50 of 85 ms and a p99 of 262 ms, and v0.3.0 collapsed at that rate.
Follower lag at p99 was worse than in the table, with 2,934, 4,673 and 5,214 ms, on hosts with 0.9 idle cores instead of 1.5. One run cannot tell whether the machines or the build caused that.

## Why the last ones were last

- **Below the capacity, a slower machine.** At 70,000 a second, ten hosts had a p99 of 22 to 32 ms. The other two had 152 and 284 ms. Their hypervisors withheld 3.9 and 2.3 cores, and their generators sent 50 and 112 ms late.
  The same holds for the worst hosts at 210,000 and 350,000.
- **Near the capacity, waiting for the leader.** At 350,000 a second, three quarters of an append's time passes before its batch is proposed. Disks are idle for over 70% of the time, and the other voters' cores for three quarters.
- **At 700,000, a collapse.** Goodput starts at 383,000 a second, is 163,000 when the load ends, and falls to 14,000 while 2.5 million appends wait. v0.3.0 does the same: 347,000, 134,000 and 28,000.
  After 42 s, a gateway refused 54 attempts for each new append that it stored, and had as many unknown outcomes as duplicates, each about 70% of its new appends.
  The leader still used 4.7 cores. A third of that decompressed whole batches to confirm duplicates, and 344 of its connections slept in `applyBackpressure`.
  So appends expire after they were stored, return as duplicates that each cost a batch's decompression, and thereby make more appends expire.

## What follows

The machines that matter are busy, so each needs less to do; moving slow hosts' work would only trim the p99 below the capacity.

1. A duplicate must cost no more than a new append, and every gateway must learn of an overload. [Both are done](../decisions/overload-collapse.md#a-second-collapse-at-full-size).
2. The leader spends 13.7 µs on an append, and has about 7 µs at the tenfold load, since the kernel and the tunnel then need 3 of its cores. Compression alone is 4 µs.
3. The gateways spend 104 µs on an append, the generators 48 and the followers 34. Their hosts are 70% busy at half the tenfold load, so they are the next limit, and the generator is part of it.

## Peak load on one machine

The changes of identity, Kafka's partition counts and the overload fixes did not slow peak load. v0.3.0 and `51bf5007` ran alternately on an otherwise idle machine with 32 virtual CPUs:

    QUORLOG_SECURE=true scripts/bench-cluster 30 600 --rate 70000 --duration 15s --keys 1000000 --topics parcel-scans,payments

| Build | p50, ms | p99, ms | Time that the CPUs waited for their host, s |
|---|---|---|---|
| v0.3.0 | 15.0; 7.8; 7.3 | 59; 36; 37 | 47; 16; 15 |
| `51bf5007` | 9.9; 7.0; 7.4 | 32; 26; 30 | 31; 9; 14 |

Every run was verified and failed no append. The host withheld less from the new build in each pair, so the lower p99 is not claimed as a gain.
