# Measuring what each producer waits

## The problem

The failure figures counted the longest time in which nobody was acknowledged. A paused gateway leaves that figure unchanged, and stalls its own
producers for over 2 s. The load also came from the generator's own connections, which move an append to any other connection, and have
their own timeouts. A tenth of the load went through Go clients, too few to count the delayed appends of 9,000 producers. Each knew one gateway.

All figures below are single runs on a 32-core machine that other work kept at a load average of 70 to 200. None is at peak load.

## The load

With the `client` protocol, the shards draw the same arrivals, duplicates and conflicts as before, and pass each to a Go client with default settings.
A pool of goroutines makes the blocking calls. One call is one attempt in the record, so the same checker applies.

| 10,000 appends a second from 9,000 producers, TLS, 20 gateways | CPU for each append | Resident memory |
|---|---|---|
| The generator's own connections | 43 µs | 190 MB |
| Go clients | 89 to 106 µs | 500 to 540 MB |

In a profile, 6% was the generator's work around the calls. System calls took 30% and the scheduler 18%, so we did not tune the generator further.
Extrapolated, peak load needs 6 to 7 cores. `client.Producer` needs no goroutine for a call, but it orders its appends, so that one slow append delays the next.

- **Own connections stay beside the clients,** at up to 1,000 appends a second. A Go client retries inside the call, which hides a refused attempt that was stored.
- **A client's error is a failure.** If the generator retried it, "no append fails" would describe the generator.
- **The second and third server are random.** One from each zone would be kinder when a zone is lost, and nothing makes operators configure that.
- **The measured window starts 100 ms before the first fault.** The earlier window began with it, and so omitted the appends that were in flight, which wait the longest.
- **Every run has a new cluster.** Reusing one would save starting 635 members, but the protections against flapping remember a fault for minutes,
  so a second run would measure something else.

## Delay without netem

The test kernel has no netem, and no `queue` statement in nftables.

| Option | Result |
|---|---|
| TUN device | Not built. `/dev/net/tun` was accessible only to root. |
| NFQUEUE | Not built. It needs `iptables` here, and a netlink library. |
| TCP proxy | Not built. It would acknowledge segments itself, which falsifies the kernel witness, and would not delay gossip. |
| `nft fwd` to a veth pair, and packet sockets | Chosen. It needs no new program or library, and works in a user namespace. |

The packets keep their virtio header, so a TCP segment of 64 KB stays one packet. Four sockets share the flows by hash. At 150,000 datagrams a second for 2 s,
none was lost, and a delay of 50 ms had a mean of 58 ms. At a low rate, TCP measured 300.5 ms for 300 ms. The sockets' buffers are limited
by `net.core.rmem_max`, which was 4 MiB. A run reports their drops as `delay_lost_packet_count`, so that they are not taken for the product's.

Jitter keeps the order of a flow. Independent delays would reorder it, and the scenario would then measure TCP's reaction to that.

## The scenarios before any remedy

At 1,000 appends a second they show the faults that had been seen on separate machines.

| Scenario | Figure | Value |
|---|---|---|
| `gateway-vanishes`, `gateway-paused` | Added wait | 2.0 s, 2.4 s |
| `gateway-host-vanishes`, `gateway-host-paused` | Added wait | 2.7 s, 2.7 s |
| `gateway-late`, `gateway-host-late` | Producers moved | Not within the 6 s |
| `leader-late`, `-lossy`, `-small-link`, `-runs-half-time` | p99 from 3 s on, over the control's | 10, 6.1, 4.3, 6.2 |
| `leader-pauses-once` | Added wait; delayed load | 948 ms; 0.98 s |
| `zone-vanishes`, `zone-vanishes-after-leader` | Added wait | 6.0 s, 5.6 s. Healing after 6 s may have ended the first. |
| `follower-parent-paused`, `-vanishes`, `-late` | Lag of its Go reader | 2.4 s, 2.1 s, 6.3 s |
| `gateways-mostly-killed`, 27 of 30 | Listed dead | 8.4 s |

We expected a follower that sends 300 ms late to lag by about that, and so added a second limit for its reader, 200 ms from 500 ms on.
It lagged until the fault ended. Its sockets to the readers had nothing queued, so it seems to have received no feed; we did not find out why.
