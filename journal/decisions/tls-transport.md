# TLS in the transport

## Problem

`Flush` must never block, an idle connection must hold no buffer or goroutine, and the witness reads the socket's TCP counters. With
security on, the highest rate and the p99 at peak load should stay within 15%.

## Design

| Option | Result |
|---|---|
| A `tls.Conn` on the socket | Not built. A write that would block corrupts the session, so each connection needs a writer goroutine. |
| Own records, with keys exported from the handshake | Not built. It saves a copy and some state, and is no longer TLS. |
| A `tls.Conn` as a codec between pooled buffers | Chosen. The socket code is unchanged. `Flush` leaves more than 32 KiB to another goroutine, so the leader encrypts for its voters in parallel. |

`go test ./internal/net/transport -run '^$' -bench Handshake -cpu 1`, both ends together, one run on a busy machine:

| Handshake | Member | Client | Memory retained by a client's connection |
|---|---|---|---|
| No TLS | 0.1 to 0.3 ms | the same | 5 to 7 KB |
| X25519 with ML-KEM, Go's default | 1.86 ms | 1.60 ms | 21 KB |
| X25519, later replaced by P-256 ([tls-storm.md](tls-storm.md)) | 1.37 ms | 1.16 ms | 15 KB |

## Cost

Three alternating runs on one 32-core machine, which holds all members and the generator. The host was busy during the first pair.

| `scripts/bench-security` with | Figure | Without | With |
|---|---|---|---|
| `0 0 --rate 900000 --producers 64 --duration 3s --timeout 3s` | Acknowledged a second, at saturation | 550,000, 637,000, 574,000 | 516,000, 564,000, 543,000 |
| `30 600 --rate 70000 --duration 10s` | p50 | 8.5, 3.4, 3.3 ms | 6.4, 4.9, 4.9 ms |
| | p99 | 56.4, 11.1, 9.2 ms | 32.0, 21.9, 15.3 ms |
| | Start of 635 members | 3.7, 3.0, 3.2 s | 5.0, 4.4, 4.3 s |
| | Connecting 9,000 producers | 0.48, 0.34, 0.32 s | 0.87, 0.83, 0.84 s |

The median rate falls by 6%. **The p99 at peak load misses the target: its median doubles.** No run had a leader change.

Profiles at peak load show no single cause. `crypto/tls` is 7% of the gateways' samples, 10% of the voters' and 23% of the followers', and
all processes together rise from 19.7 to 21.3 cores (one run). The gateways then use 72% of their 13 cores, so a probable explanation
is queueing for the CPU; the generator's own send delay also doubles. In the profiled run the first two seconds were several times worse than the
rest; [tls-latency.md](../measurements/tls-latency.md) has a cause.

With few processes (`5 12 --rate 70000 --duration 6s`, on another machine of the same size), p99 was 13.3, 11.7 and 10.0 ms without
security and 14.0, 14.9 and 22.5 ms with it. The median rises by 27%, so the number of processes is not the whole explanation.

## A wrong diagnosis

The first secure cluster never formed, and its voters were busy with hundreds of handshakes. Voters start a dial every 25 ms until one
succeeds, so this looked like congestion collapse, and a limit on concurrent dials was added. The real cause: the TLS handshake's last read also
took the first frame from the kernel, and the receiver then waited for the poller. With that fixed, a cluster under the race detector on one
core started in 4 to 10 s without the limit and in 12 to 14 s with it. "Remove the limit on a voter's concurrent TLS dials" deletes it.
