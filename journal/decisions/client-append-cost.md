# The CPU cost of many concurrent appends in the Go client

The shared timeout context is gone: since [one sender](client-sender.md), a call derives no context.

## Problem

A load test puts a producer of 20,000 appends a second, its gateway and 200 filtered tails on one CPU. Its lag p99 was 93, 201, 388 and 970 ms, against a limit of 200.
The guess that the tails saturate that CPU was wrong. In 6 s they use 0.3 s, the gateway 1.2 s and the producer 3.9 s, much of it in the test's own pacing and formatting.

## Options

CPU seconds for 120,000 appends, in three phases of one run for each version, side by side on a busy machine:

| Version | Producer | Gateway |
|---|---|---|
| Before | 3.87 to 3.92 | 1.19 to 1.23 |
| Calls share a timeout context | 3.57 to 3.79 | 1.24 to 1.27 |
| From 128 outstanding calls, requests wait up to 1 ms to share a write | 3.73 to 3.92 | 1.05 to 1.13 |
| Both (kept) | 3.26 to 3.46 | 1.10 to 1.16 |

An earlier run on an overloaded machine showed no order among them, and neither did a yield before each write.

With both, the lag p99 was 214, 107 and 79 ms, so the test can still fail. In a closed loop, 1,000 goroutines made 10 to 19% more appends in three pairs of runs,
and 160 goroutines from 13% fewer to 6% more.

## With thousands of clients

The aim of half the CPU time is missed. `quorlog bench --protocol client` ran 1,100 clients with TLS at 40,000 appends a second, on six CPUs. A call took 45 µs, against 25 µs on the generator's own connections.

| Part | Share |
|---|---|
| The kernel's send, with the gateway's TCP input | 21% |
| The kernel's reads | 6% |
| The Go scheduler | 16% |
| TLS | 8% |
| The sender and the session: queueing, encoding and results | 13% |
| Allocation | 2% |

A client with 36 calls a second shares no write and no wake-up, and each call parks two goroutines. Without any of the sender's work and allocations it would still take 38 µs (derived).
The two designs above therefore help only a client with many concurrent calls. Halving the rest needs one poller for all clients of a process, which a program with one client would not use.
