# Load generator and history

## Problem

The generator has to send 70,000 appends/s over 9,000 connections on time, reach 1,000,000/s over 64, and then verify
every byte. Keeping what was sent would take 522 MB for each second at the top rate (derived).

Measurements are 4 s runs on a 32-core virtual machine that was otherwise idle, unless stated.

## Verifying without storing

| Option | Memory for each append (derived) |
|---|---|
| Keep IDs and payloads | about 600 B |
| A map from ID to content hash | about 50 B with the map's slack, and pauses when it grows |
| Derive both from a seed and the append's number | none |

We derive. A request ID is a valid version 4 UUID: one half is a keyed hash of the number, and the other is the number
under a mask. The server sees random IDs, the verifier inverts them without a table, and another instance's IDs fail the
hash and count as foreign. The record keeps 40 B for an attempt, 24 B for its latency and 24 B for the stored event,
in pointer-free chunks. A reader's page is one sum of per-event digests, which prefix sums of the final log check
whatever the page boundaries were.

An ID with its payload took 0.3 µs with random bytes and 1.2 µs with JSON (`BenchmarkGenerateAppend`, one run on a busy machine).

## Scheduling

A timer for each producer would cost a wake-up for each append. Instead up to eight goroutines each draw the Poisson arrivals
of their producers and write to the sockets themselves. They sleep with `nanosleep` for at least 100 µs, since an
idle Go runtime rounds shorter sleeps up to a millisecond.
Over 64 connections they hold 1,000,000/s of JSON on 7.4 cores, with a p99 of 4.4 ms against a server that only acknowledges (one run).

## The generator's own tail

Against that server, 70,000/s over 9,000 connections had a p99 of 6 to 10 ms, all of it the generator's. `gctrace`
showed a collection every second, each about 20 ms long, with the stacks of 9,000 goroutines to scan.

| Cumulative change, three runs each | Collections | Generator cores | p99 ms |
|---|---|---|---|
| A ballast of one second of garbage | 2-3 | 6.6-6.9 | 5.8, 8.0, 10.2 |
| A ballast of 2 GiB | 0 | 6.3-6.4 | 3.5, 3.6, 3.6 |
| GOMAXPROCS 12 instead of 32 | 0 | 4.8 | 1.1, 1.1, 1.3 |

Thirty readers would use up that ballast in two seconds (derived), so they receive into reused buffers. On a real cluster of
21 members with 30 readers, the larger ballast and those buffers together took the reported p99 from 34.7, 32.9 and 23.7 ms
to 6.6, 6.8 and 7.1 ms, in alternating runs. These runs were too short to contain a collection. In longer ones expect
one about every 10 s (derived), which is below the p99 but within the p99.9.

What did not help:

- A minimum sleep of 250 or 500 µs saved under 0.6 of 7 cores, and raised the median from 0.58 to 0.77 and 1.09 ms (one run each).
  The cost was not the sleeping: 43% of the profile was the Go scheduler waking and parking threads.
- GOGC=1000 left one collection in each run, and the p99 ranged from 1 to 57 ms while the machine was partly busy. It would
  also multiply the record, which reaches gigabytes at the top rate.

## One epoll loop for each sender

That removed the stacks and the wake-ups, and the ballast fell to 68 MiB. The sockets are duplicated out of the Go runtime's poller, which would still wake for each reply.

| Change (single runs on a busy machine) | Before | After |
|---|---|---|
| JSON from padded fragments and word-wide digit conversion; a test shows that the bytes are the same | 870 ns an append | 450 ns |
| That, a ring for the attempts in flight, and no payload allocation: user time for 400,000 appends, with verification | 4.4 s | 3.0 s |
| The epoll loop and shared decoding of readers' batches (only the first with a batch's hash decoded it), at 35,000/s on 4,500 connections | 2.8 cores | 1.9 cores |

`go test -run '^$' -bench TopRate -cpu 16 ./internal/tools/loadgen` held 999,358/s against servers that only acknowledge, with 2.8 cores in the senders (one run).
A sender then steps every 500 µs, so that a write carries several appends. That delay counts as latency.

We expected peak load to fall from 5 cores to about 2. It takes 4.3 to 4.5 on an idle machine. In the profile at half of peak load, 72% was
system calls, and 31% was one kernel function, under the wake-up of the gateway: on loopback the sender also pays for the receiver's TCP input.

## The tenfold load

At 350,000 appends a second the generator sent 170 ms late, and on separate machines it spent 48 µs on each append. A profile at 50,000 a second on 750 connections, with one reader, took 22 µs:

| Part | Share |
|---|---|
| The kernel's sends, with the receiver's TCP input and wake-up | 43% |
| The kernel's reads and polls | 11% |
| TLS records | 11% |
| The reader's decoding | 6% |
| Generating events | 3% |

The guess that payloads or the record cost much was wrong. Three things outside that profile explain the rest:

- **Eight shards were the limit,** which at 22 µs is 360,000 a second. There are now up to 16.
- **Below that, shards mostly woke up.** Each stepped every 100 µs for about one append. A step now waits for about three, for up to 1 ms. That time counts as latency: 0.33 ms at peak load.
- **Every generator decoded the whole log.** Twelve of them each decompress twelve events for each of their own appends, which is 16 µs (derived).
  A reader now only hashes a whole batch, and the read-back supplies the digest of the batch with that hash. A batch that differs in any byte finds none, and fails the check.

All connections also use `sendto` and `recvfrom` now, because the file layer above them took 3% of the profile.
With 25,000 a second on 750 connections to v0.3.0, alternating on six CPUs of a busy machine, an append took 51.5, 46.0 and 50.6 µs before, and 40.6, 39.8 and 37.9 after.
That build also had fewer shards, one for each 20,000 appends a second, which was a mistake: at peak load they sent 5 ms late, and raised the reported p99.
The shards and their steps alone, on 32 cores with TLS and 9,000 connections, for 3 s each. The first of the three runs waited 21 s for its host.

| Load | Shards, and their step | Generator's cores | p99 of its send delay, ms |
|---|---|---|---|
| 70,000 a second, 600 gateways | 6 and 100 µs, as before; measured twice in each run | 3.4 to 3.7 | 1.1 to 1.9 |
| | 4 and 350 µs | 2.9, 2.9, 2.7 | **5.3, 7.9, 4.8** |
| | 7 and 133 µs | 4.0, 3.8, 3.8 | 1.3, 0.9, 1.5 |
| | 7 and 333 µs (kept) | 3.4, 3.4, 3.2 | 1.5, 0.9, 1.6 |
| 350,000 a second, 16 gateways | 8 and 175 µs, as before | 7.9, 7.6, 7.7 | **16, 20, 14** |
| | 16 and 290 µs. The kept rule gives them 730 µs, which was not measured. | 9.0, 8.9, 8.9 | 5.2, 3.7, 3.6 |

So the generator is no longer the limit at 350,000 a second, but it is hardly cheaper on one machine. It still takes 25 µs for each append there, mostly in the kernel.

## Checks that could not fail

- Every refusal is normally retried until it is stored, so "a refused attempt is never stored" holds trivially.
  The mixed workload abandons a quarter of the appends whose first attempt is refused.
- The Go client rejects and retries stale pages, which would hide a server's wrong answer. The recording readers use the raw protocol.

## Wrong guess

The ordered streams hung for 30 s against the tests' fake servers, which looked like a bug in `Producer.Close`. The
fakes had no cluster ID, and the client rightly refuses such members.
