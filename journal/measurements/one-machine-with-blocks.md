# One machine, with blocks, beside v0.3.0

`21b508fc` and v0.3.0 ran alternately on one 32-core machine, three times. [docs/performance.md](../../docs/performance.md#this-version) has the p99 of each run.

## Rates

Both versions had the generator of `21b508fc`. Every run was verified, and had no failed append or election. The CPUs waited 0.5 to 3.6 s for their host in each run of 70 s.

    QUORLOG_SECURE=true scripts/bench-cluster FOLLOWERS GATEWAYS --rate RATE --duration 8s --keys 1000000 --topics parcel-scans,payments --json

| Followers; gateways; rate | p50, ms | p50 of v0.3.0 |
|---|---|---|
| 30; 600; 70,000 | 6.5, 6.9, 5.8 | 9.8, 6.3, 5.8 |
| The same with `--protocol client`, whose p99 was 25, 23, 20 against 35, 19, 17 | 7.6, 7.8, 6.9 | 8.6, 6.6, 6.7 |
| 30; 600; 200,000 | 72, 66, 47 | 73, 53, 68 |
| 4; 16; 350,000 | 31, 28, 25 | 43, 37, 40 |

- **Blocks halve the p99 through 16 gateways, and gain nothing through 600 on one machine.** There a gateway reads only a few appends in a step, and the CPU time of all four loads together was equal within 2%.
- **At 200,000 a second, followers lag three to four times as much as with v0.3.0.** We have not traced that.

## Waits

    quorlog-chaos run --peak --secure --duration=12s SCENARIO

Each version used its own harness and Go client. In the first three of the six runs, the CPUs waited 1,157, 549 and 295 s for their host, and four scenarios exceeded our limit of 60 s. In the others they waited 16, 0.6 and 0.5 s.
No finished run had a failed append, a false death or a needless election.

On the calm host, a killed leader added 134 and 130 ms, against 83 in v0.3.0's one run. That may be a regression, and is not traced.
