# Voters with two CPUs and 1 GiB

## Problem

With `quorlog dev --followers 30 --gateways 600 --voter-cpus 2 --voter-memory 1GiB`, peak load should have a p99 of at most 25 ms. It had 52 ms, and the leader was saturated.
Writing replies took a third of its time, socket reads and compression a seventh each. Memory was no limit: it peaked at 484 MiB.

## Options

Verified runs of 6 to 10 s on a shared 32-core machine:

| Design | Leader's cores | Batches a second | p50, ms | p99, ms |
|---|---|---|---|---|
| Local gateways stay direct | 2.0 | 550 | 25, 22, 24 | 51, 52, 53 |
| They use relays, as remote ones do (`8841d62`) | 1.6 | 2,500 | 6.4, 5.2 | 28, 36 |
| And a pipeline depth of 2 instead of 4 (`d294b29`) | 1.5 | 1,800 | 5.4, 4.8 | 28, 44 |
| And a depth of 1 (`a91f56c`, chosen below four threads) | 1.5 | 1,000 | 4.7, 5.2 | 22, 20 |

The target is still **missed**, because the last row did not repeat. At `c03c929`, two runs had 49 and 50 ms while the host withheld about two cores.
Three runs of 15 s on another machine that ran nothing else had 115, 76 and 94 ms, with medians of 14 to 26 ms. We have no profile of those, and no run of the first design there.
No append failed in any run. A depth of 1 was not measured across a network, where it lengthens the wait for a batch.

## Real cgroups

Eight members ran in cgroups of version 1 on one 8-core machine, without `--memory-limit` or `--threads`, and before the depth changed. They took 70,000 JSON appends a second on 64 connections for 10 s,
and then as many incompressible ones, with a pause of the leader for 900 ms. Each logged its own limit. The kernel killed none, no append failed, and both runs were verified.

| Role | Limits | Threads | Cores with JSON | Peak resident MiB |
|---|---|---|---|---|
| Leader | 1 GiB, 2 CPUs | 2 | 1.1 | 494 |
| Other voters | 1 GiB, 2 CPUs | 2 | 0.4 | 491 |
| Follower | 256 MiB, 1 CPU | 2 | 0.2 | 128 |
| Two gateways | 128 MiB, 1 CPU | 2 | 0.7 each | 110 |

Go never derives fewer than two threads from a quota. The gateways' queues of 21 MiB were too small for that pause, and 103,000 attempts were refused and retried. Version 2 of cgroups was not tested.
