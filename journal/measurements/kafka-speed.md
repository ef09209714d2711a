# Speed of the Kafka API

`go test -run '^$' -bench Kafka -benchtime 1x ./internal/testing/e2e`, with five voters, two followers, two gateways and the clients on one
32-core machine and one disk. Other heavy jobs were held back, but the machine was not dedicated. Every event is read back and compared.

## Producing

Eight ordered producers send 70,000 events/s of 520 bytes on average. All runs held the rate. Native and franz-go runs alternated.

| Client | p99 in ms, by run | Median |
|---|---|---|
| Native | 7.9, 9.5, 5.1, 10.6, 4.2, 12.0 | 8.7 |
| franz-go without linger | 15.3, 12.6, 4.5, 5.0, 4.2, 11.5 | 8.3 |
| franz-go with its default linger | 22.2 (one run) | |

The worst pair has a ratio of 1.93. With the default linger the ratio is over 2, because records wait in the client.

## Replaying

A consumer has one fetch of 1 MiB in flight, so the follower's read, decompression and encoding add to the client's own time.

| Design | One franz-go consumer with default settings |
|---|---|
| Read and encode on each fetch | 229 MB/s (one run). Consumers beyond a member's 16 read-ahead reservations still get this. |
| Encode a page as several batches, and prepare the next page meanwhile | 621, 632 and 620 MB/s |

Half of the follower's CPU time is then the log's zstd, 19% is encoding records, and 18% is sending them. Decompression and encoding
alternate within a page; overlapping them across pages was not tried. The replayed 1 GB is 200,000 distinct events, ten times.

## Cost to the native path

Events gained three flags and 16 bytes in memory. Three alternating pairs of `quorlog bench --duration 2s` through eight gateways,
with and without the Kafka commits, show no difference beyond their noise, which is large:

| | Without | With |
|---|---|---|
| p99 at 70,000 appends/s, ms | 17.5, 39.5, 12.1 | 11.4, 28.3, 10.0 |
| Acknowledged of 500,000 offered a second, thousands | 262, 231, 267 | 301, 230, 273 |
| An idle gateway's resident memory, MB | 19.6, 19.1, 19.7 | 20.9, 20.6, 20.8 |

Most of the added memory is pages of the binary, which processes share. An idle gateway has one more goroutine, blocked in `accept`.

## A floor under the gateways' heap

A small Produce allocates 3.2 kB in 23 objects, a third of it the record's two copies. With so small a heap, collection took 14% of a gateway's profile in `BenchmarkKafkaFleet`.
A member with the full memory for clients, which a gateway has from 1 GiB, now holds the replay's ballast of 32 MiB while its producers are busy. Fewer allocations were not tried.

On six reserved CPUs, with `-fleet-size 120 -fleet-rate 42000` and data on tmpfs, in three alternating pairs:

| | Without | With |
|---|---|---|
| Collections a second in five gateways | 60, 64, 62 | 4.7, 4.5, 4.3 |
| Gateways' µs for each request | 45, 41, 43 | 33, 37, 38 |
| p99 in ms | 37, 28, 28 | 13, 24, 29 |

Six other runs with the ballast had a p99 of 19 to 54 ms, so only the first two rows show a gain.

The full fleet ran on 32 cores whose hypervisor withheld much of the CPU time. Those seconds, of a run of 31 to 46 s, are in parentheses.
The p99 was 138 (57), 7,657 (243) and 360 ms (110) without the ballast, and 4,729 (492), 968 (220) and 157 ms (155) with it. **These runs do not show the target of 50 ms, and cannot compare the two.**

The same runs each tried one other load through five gateways, without TLS. HTTP held 150,000 appends a second at a p99 of 24 ms (57), and reached 235,000 of 280,000 (243) and 149,000 of 400,000 (155).
franz-go reached 411,000 of 420,000 records a second at 2 s (220). Native producers reached 108,000 of 600,000 (492) and 429,000 of 900,000 (110). These are lower bounds of the highest rates.

On the six reserved CPUs, which also ran the clients, single runs gave these figures. HTTP is the slowest, at under half of the native rate, and was not profiled.

| Producers | A rate that was held, and its p99 | At a higher offered rate |
|---|---|---|
| 2,000 over HTTP | 60,000 a second, 65 ms | 85,000 of 100,000, 593 ms |
| 2,000 native | 100,000, 63 ms | 186,000 of 200,000, 619 ms |
| 120 of franz-go | 100,000, 69 ms | 200,000 of 200,000, 98 ms |
