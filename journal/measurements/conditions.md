# The cost of conditions

Target: with a tenth of the appends conditional at peak load, p99 rises by at most 10%.

`quorlog dev --followers 30 --gateways 600` ran on 32 cores. `quorlog bench --rate 70000 --duration 8s --readers 0 --conditional-percent 100` first stored 560,000 keys, so that each new key needs reads of files.
Then `quorlog bench --rate 70000 --duration 10s --conditional-percent N` ran, with N alternating. No append failed. Parentheses have the CPU seconds that the host withheld during the whole run.

| N | p99 in ms | Median |
|---|---|---|
| 0 | 15.1 (17), 15.7 (36), 10.7 (3) | 15.1 |
| 10 | 17.0 (22), 14.3 (7), 12.6 (2) | 14.3 |

The noise exceeds the target's margin: the medians differ by -5%, and the calmest pair by +18%. With all appends conditional, p99 was 27 to 35 ms.

On a busy development machine:

| What | Result |
|---|---|
| `BenchmarkFindAmong10MillionKeys`, in the page cache | 15 µs for a lookup in 6 runs; 84 bytes on the disk and 4 µs of writing for each key |
| `last=1` for a key without events, over HTTP | 2.2 ms |
| One `POST /v1/appends` of 5,000 new keys | 0.06 s |
| The same with 5,000 conflicts | 14 s, or 2.9 ms a line, which is about one round trip each |

Not measured: lookups that miss the page cache, more than 10 million keys, and merges of runs above 256 MiB.
