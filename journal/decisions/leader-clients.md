# One queue for a leader's own clients

## Problem

With [blocks](blocks.md#the-leaders-own-clients), 64 batching producers on the leader reached 400,000 to 500,000 appends a second, against 600,000 to 820,000 before.
Their appends pass the member's queue, whose mutex was held for about 2 µs each. The work is a few hundred instructions, and the rest was cache misses:

- An attempt has about eight cache lines, and is visited three times: on arrival, for its block, and for its reply. Each visit ran on whichever core had the mutex.
- The holder of the mutex then ran the callbacks, so the next input started a new goroutine on another core.
- A step also excluded the next one until its blocks were digested and probed, which made 1.3 µs of parallel work serial.
- Turns of one append interleaved 64 senders, which scattered the free list and each connection's replies.

## What each change gains

32 virtual CPUs, TLS, 900,000 offered for 5 s, every run verified. The CPUs waited 1.5 to 6 s for the host in each pair of runs. Each row is one or two runs, so small differences prove nothing.
The last columns are CPU µs for an append, from the leader's profile.

    scripts/profile-leader 0 0 900000 --producers 64 --duration 5s

| Build | Thousands a second | p99, ms | Queue | Sequencer |
|---|---|---|---|---|
| Before blocks (`20b85085`) | 598, 819 | 5,610, 1,210 | | |
| Blocks | 499 | 8,068 | | |
| 1. Local steps are hashed in parallel, and submitted in order | 551 | 6,385 | | |
| 2. And one goroutine drains the inbox while inputs arrive, steps after each full block, and leaves all effects to others | 887 | 216 | 0.68 | 0.73 |
| 3. And a turn sends a run of up to 32 KiB | 895 | 109 | 0.71 | 0.71 |
| 4. And the cache misses of 32 attempts overlap, in the forwarder and in the sequencer | 895, 895 | 53, 52 | 0.61, 0.60 | 0.65, 0.63 |
| Instead of 1 to 4: four forwarders, each for a quarter of the connections | 854, 881 | 442, 187 | | 0.79, 0.71 |
| Both | 898, 898 | 50, 41 | | 0.63, 0.68 |

Change 2 needs change 1, because no step could start while another was hashed. The queue's column omits the inputs that found the mutex free.

## Why not shards

Commit `943a9682` has that design. They add little to the four changes at that rate, and were not run at a higher one. Each shard is a further member with its own connections to all voters, a quarter of the memory and its own end offset, and only voters with 16 threads would run that code.

## Wrong guesses

- That the serial hashing was the limit. Removing it alone gained a tenth.
- That the queue needed state for each run instead of each append. The same state costs a third when it stays on one core.
- Eight CPUs of a busy host decided nothing. At 250,000 offered, main had a p99 of 154 ms in one run and 9,238 ms in the next, and the changed builds 471 to 9,628 ms.

## Above capacity

The target of 2,000,000 a second at a p99 of 50 ms is **missed**. These runs alternated, and all were verified. The CPUs waited 0.2 to 7.5 s for the host.

| Offered | Build | Thousands a second | p99, ms | Failed appends, thousands |
|---|---|---|---|---|
| 1,100,000 | Before blocks | 640, 787, 854 | 6,097, 3,558, 3,832 | 0 |
| 1,100,000 | All four changes (`8cef4a88`) | 1,058, 763, 856 | 347, 3,807, 2,996 | 0 |
| 1,300,000 | The same | 955, 887, 824 | 4,295, 4,714, 5,935 | 0 |
| 2,000,000 | The same | 877, 917, 933 | 8,859 in the second run; none was reported in the others | 129, 22, 75 |

So the regression is gone, but at 1,100,000 the two builds' ranges overlap. Once a backlog forms, goodput falls to 72 to 90% of the best run's.
The queue's goroutine and the sequencer's then each use 0.8 to 0.97 cores, and garbage collection takes two to three times as much as in that run.
Millions of attempts are refused and sent again. The backlog probably exceeds the caches and both free lists, but that was not measured.

Not tried: one table for ordered and committed IDs, `RecordCommitted` on another goroutine, and a smaller backlog inside the member, which would leave it in the clients' sockets.
