# The cost of conditions

Target: with a tenth of the appends conditional at peak load, p99 rises by at most 10%.

`quorlog dev --followers 30 --gateways 600` ran on 32 cores. `quorlog bench --rate 70000 --duration 8s --readers 0 --conditional-percent 100` first stored 560,000 keys, so that each new key needs reads of 3 files.
Then `quorlog bench --rate 70000 --duration 10s --conditional-percent N` ran, with N alternating. No append failed. Parentheses have the CPU seconds that the host withheld during the whole run.

| Host | N | p99 in ms | Median |
|---|---|---|---|
| Busy | 0 | 15.1 (17), 15.7 (36), 10.7 (3) | 15.1 |
| Busy | 10 | 17.0 (22), 14.3 (7), 12.6 (2) | 14.3 |
| Calm | 0 | 14.5 (2), 9.8 (1), 11.3 (1) | 11.3 |
| Calm | 10 | 12.0 (1), 12.1 (1), 11.5 (0) | 12.0 |

The medians differ by -5% and +6%, which meets the target. The noise exceeds its margin, though: single pairs differ by -17% to +23%. With all appends conditional, p99 was 19 to 56 ms.

On a busy development machine:

| What | Result |
|---|---|
| `BenchmarkFindAmong10MillionKeys`, in the page cache | 15 µs for a lookup in 6 runs; 84 bytes on the disk and 4 µs of writing for each key |
| `last=1` for a key without events, over HTTP | 2.2 ms |
| One `POST /v1/appends` of 5,000 new keys | 0.06 s |
| The same with 5,000 conflicts | 14 s, or 2.9 ms a line, which is about one round trip each |

Not measured: lookups that miss the page cache, more than 10 million keys, and merges of runs above 256 MiB.
