# A gateway's threads

On [separate machines](tls-storm.md#on-separate-machines), a storm's backlog lasted 5.3 to 6.7 s with default settings, and 3.2 to 4.9 s with `--threads 1` on the gateways.
With idle threads, Go's runtime wakes one for each packet. A constant default of one would limit a lone, large gateway to one CPU.

A gateway now starts with one thread, takes all CPUs once it has used half of one for 250 ms, and returns to one after 5 s below that.

We imitated one of those hosts: 50 gateways with a limit of eight threads share eight CPUs with their generator, with TLS. Three runs of each build alternated on an idle machine.

| Load | Figure | A thread for each CPU | Scaled |
|---|---|---|---|
| 5,834/s for 4 s | The gateways' CPU seconds | 6.2, 5.8, 5.4 | 5.3, 5.0, 4.6 |
| | p99, ms | 6.3, 3.5, 5.2 | 7.1, 4.3, 4.2 |
| A storm of 8,334 connections and 17,500/s for 5 s | p50, ms | 486, 189, 124 | 5.7, 6.2, 2.7 |
| | p99, ms | 1,515, 1,177, 1,072 | 689, 581, 363 |
| One idle gateway with four threads gets 70,000/s for 4 s, without TLS | p99, ms | 7.8, 7.4, 6.8 | **12.7, 64.5**, 7.6 |

The last row is the cost, since the first 250 ms run on one thread. `--threads` fixes the count for such a gateway, and local clusters set it.
The storm on separate machines was not repeated, and this imitation had no backlog at its end with either build.
