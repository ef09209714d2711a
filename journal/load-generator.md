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

Not tried: one epoll loop for each sender instead of a goroutine for each connection, which would remove both the stacks and the wake-ups.

## Checks that could not fail

- Every refusal is normally retried until it is stored, so "a refused attempt is never stored" holds trivially.
  The mixed workload abandons a quarter of the appends whose first attempt is refused.
- The Go client rejects and retries stale pages, which would hide a server's wrong answer. The recording readers use the raw protocol.

## Wrong guess

The ordered streams hung for 30 s against the tests' fake servers, which looked like a bug in `Producer.Close`. The
fakes had no cluster ID, and the client rightly refuses such members.
