# The cost of an append in the native and HTTP servers

## Problem

A busy gateway spends about 32 µs on an append. The aim was a front end without allocations, and with few wake-ups and system calls. The profile of two gateways with 550 TLS connections each, at 50,000 appends a second, is flat:

| Part | Share |
|---|---|
| Compressing blocks, which is not the front end's | 18% |
| Sends; reads, of which every second one finds the socket empty | 14%; 10% |
| TLS records | 11% |
| Allocation and garbage collection | 11% |
| Decoding and validating | 4% |
| Read slots; growing the stack of a goroutine for each write | 2% each |

## Changes

- Native replies of connections that expect more go through one flusher, instead of a goroutine for each write. The callback and the receipt's buffer are pooled.
- The appends of one read share their authorization, their arrival time and the uplink's lock. That serves batching clients, since a connection among 9,000 rarely has two.
- TLS on the HTTP and Kafka ports uses the raw system calls that plain HTTP already had, so it no longer wakes the runtime's monitor thread.
- HTTP appends name their connection, so each has its own turn. Uploads of lines also learn that their connection has closed, and `Retry-After` follows the stated delay.

With and without the first two, alternating on four CPUs, an append took 31.5, 30.9 and 31.5 µs, against 32.5, 33.4 and 32.6. That is 4%, and they were not timed apart.

On 32 cores, with 600 gateways, 9,000 connections, TLS and 70,000 appends a second for 4 s. "New" also has [blocks](blocks.md), and the first run of "old" waited 29 s for its host.

| Protocol | Gateways' cores, old | New | p50 in ms, old | New |
|---|---|---|---|---|
| Native | 12.6, 11.5, 11.3 | 11.2, 11.0, 11.0 | 8.0, 4.3, 4.2 | 4.4, 4.4, 4.6 |
| HTTP | 13.2, 13.3, 13.2 | 11.6, 12.0, 11.7 | 20.7, 13.7, 13.8 | 5.1, 5.5, 5.6 |

HTTP was at the limit of the gateways' 13 CPUs, and now costs 7% more than native.

## What stays, and why

- **Allocations.** A read allocates its bytes and `crypto/tls` two small readers, and each append its request ID. Reusing the bytes would need the uplink and the leader to say when their last reference ends, and a mistake would store wrong events.
- **The empty read.** Go's poller forgets an edge at the start of each `Read`, so the read can be skipped only from inside its callback. There, closing the connection would deadlock.
- **The refusal of stale native appends.** Stated flow control covers the path to the leader. A gateway that lacks CPU has its backlog in sockets, which only the clients' send times show.
- **The resending of lines.** It is no overload control: it lets the successors of a failed line be stored, which a chain alone forbids.
