# What the fixes since v0.4.0 cost the write path

`26864944` and `6f2d6a79` ran alternately on an otherwise idle 32-core machine, three times each. Each version ran its own generator. Every run was verified, and no append failed.

    QUORLOG_SECURE=true scripts/bench-cluster FOLLOWERS GATEWAYS --rate RATE --duration 6s --keys 1000000 --topics parcel-scans,payments

| p99 in ms | `26864944` | `6f2d6a79` |
|---|---|---|
| 30 followers, 600 gateways, 70,000 a second | 40, 24, 17 | 27, 15, 17 |
| 4 followers, 16 gateways, 350,000 a second | 97, 51, 43 | 67, 50, 47 |
| CPU seconds of both loads | 620, 500, 494 | 506, 490, 493 |

The host withheld CPU time in the first pair. The ranges overlap, so these runs show neither a cost nor a gain.
They use the native protocol without chains, quotas or conditions. The added checks of HTTP uploads, Kafka producers, quotas and cursor moves were not timed.
