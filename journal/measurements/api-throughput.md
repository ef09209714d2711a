# Throughput of the two APIs

The figures come from `go test -bench . -cpu 4 ./client ./internal/api/http`: 522-byte events, an in-memory backend and
loopback, with client and server in one process. The 32-core machine had a load average of 44 to 149, so they serve to
choose between designs and are not results.

## HTTP replay

The target is 300 MB/s of events. The first guess was that appending JSON by hand would be enough. It was not: a profile
gave the standard base64 encoder 29% of all CPU time, and half of the encoding.

| Base64 encoder, pages of 1,000 events | MB/s, three alternating runs |
|---|---|
| `encoding/base64` | 252, 246, 248 |
| `segmentio/asm/base64` (SIMD), chosen | 365, 411, 374 |

Single-event POSTs first stayed on `net/http`: 60 to 75 µs a sequential round trip, and 29 allocations. At 70,000/s, each of 600
gateways gets one every 8.6 ms, so a private HTTP parser seemed needless. That was wrong; see `http-appends.md`.

## Native protocol

- Pages are stored batches, sent by reference and verified by the client: 1,042, 1,287 and 1,309 MB/s through `Tail`. A read of one
  event carries its whole batch; in exchange the client can check the checksum chain.
- One `Producer` takes 3.7 to 4.1 µs an append.
- A receipt is written from the append's callback if it is the connection's last one, and otherwise left to a shared
  background write. The two were not timed separately.
