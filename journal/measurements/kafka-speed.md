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
