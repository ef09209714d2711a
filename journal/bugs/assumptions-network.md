# Assumptions about the network, Linux and libraries

Fault tests exercise only the errors that they inject. So each assumption below was compared with its source: Go 1.26.8, the libraries
at the versions in `go.mod`, Linux man-pages 6.03, or an experiment with loopback sockets on Linux 7.3.

## Mismatches that were fixed

| Assumption | Source | Result | Test |
|---|---|---|---|
| net/http retries a failed `accept` | `Server.Serve`, `Errno.Temporary`, accept(2) | Not after `ENOBUFS`, `ENOMEM` or a pending network error, so the member would exit. All three listeners now use `transport.AcceptConn`. | `TestServerContinuesAfterAcceptErrors` |
| `Close` does not block | `tls.Conn.closeNotify` | It waits up to 5 s for a full send buffer, and an eviction runs on another client's goroutine. HTTP now closes on a new goroutine, as Kafka did. | `TestClosingAnEvictedConnectionDoesNotBlock` |
| `GOMAXPROCS` follows `--cpus` | `runtime.GOMAXPROCS` | At most once a second, so the limit on TLS handshakes came from the whole machine. It is now set at once. | `TestPinningLowersGOMAXPROCSAtOnce` |
| A large Go allocation is page-aligned | madvise(2) | Not with pages of 16 or 64 KiB, where the heap would lose huge pages and prefaulting. The range is now aligned. No such kernel was run. | `TestAlignToPageSkipsLessThanOneLargePage` |
| Gossip reaches any address that TCP does | ipv6(7) | A link-local address needs an interface index, which differs between hosts. Zones are refused at start-up. | `TestDestinationMayBeIPv6WithoutAZone` |
| A parsed time is not the zero `time.Time` | `Time.IsZero` | `0001-01-01T00:00:00Z` is, and made `tail --since` and `cursors set` select the end of the log. | `TestYearOneIsAStartTimeBeforeEveryEvent` |

## Limits that remain

| Assumption | Source | Result |
|---|---|---|
| `TCP_USER_TIMEOUT` ends only connections that lose packets | tcp(7); experiment | It also covers a closed window: with 250 ms, a connection to a peer that did not read ended after 0.72 s. Replication to a paused voter can thus reconnect, which causes no election and fails no append; see below. |
| `ECONNREFUSED` means that the process is gone | `net.dialSerial`, `net.dialParallel` | For a name with several addresses that all fail, Go reports the first address's error. A false refusal can cost an election, and no data. |
| The peer's kernel acknowledges | | A TCP proxy does so for a dead host. docs/operations.md asks for direct connections, and for one address family, because a member dials from its listening address. |
| A datagram of 1,399 bytes arrives | ip(7); experiment | It needs an MTU of 1,427, or 1,447 with IPv6. udp(7) says that a larger one gets `EMSGSIZE`, but the default is `IP_PMTUDISC_WANT`, which fragments. Documented. |
| Gossip has a receive buffer of 1 MiB | socket(7) | `rmem_max` caps it silently. An overflow is packet loss. |
| The monotonic clock always advances | clock_getres(2) | Not during a suspend, which therefore delays timeouts. Leader reads are confirmed by a quorum and use no lease. |

## Assumptions that hold

| Assumption | Source | Result |
|---|---|---|
| `TCP_INFO` and `SIOCOUTQ` work on accepted sockets | net/dial.go; experiment | Go listens with Multipath TCP by default, but a plain client's accepted socket is plain TCP. Go dials plain TCP. |
| A paused peer leaves `tcpi_unacked` at 0 | Experiment | It was 0 with 3.8 MB queued. |
| `tcpi_bytes_acked` plus `SIOCOUTQ` is the bytes written | Experiment | Plus 1 for the dialer's SYN, which cancels in the client's comparison. |
| A delayed acknowledgement is not silence | include/net/tcp.h, `tcp_send_delayed_ack` | The delay is 40 to 200 ms, and a gateway waits 220 ms. The witness may wait only 150 ms; see below. |
| A full listen backlog is no refusal | listen(2), tcp(7); experiment | The dial times out. Go takes the backlog from `somaxconn`. |
| A DNS server's refusal is no refusal by a member | `net.newDNSError` | It wraps only context errors. |
| A changed DNS name is followed | `transport.Resolver` | Each dial starts a lookup, and gossip does every 10 s; see `name-resolution.md`. |
| A redial on loopback does not connect to itself | net/tcpsock_posix.go | Go detects that and dials again. |
| ICMP errors do not fail gossip's reads | Experiment | An unconnected socket got none for a closed port, although udp(7) says otherwise. |
| Idle connections to a lost host end | net/dial.go | Keepalive starts after 15 s, with 9 probes 15 s apart. |
| Raw socket calls get no `EINTR` | signal(7) | Only a blocked call does, and the sockets are non-blocking. Both writers continue after a partial write. |
| Reading only 8 datagrams loses no wake-up | `poll.FD.RawRead` | It calls the function before it waits. |
| `IP_BIND_ADDRESS_NO_PORT` is valid for IPv6 | Experiment | It is accepted. |
| `FIONREAD` counts a pipe's unread bytes | pipe(7) | It does. Nothing uses `SIOCINQ` on a socket. |
| The descriptor budget sees the raised limit | syscall/rlimit.go | Package `syscall` raises it before its importers initialize. |
| Affinity is per thread | sched_setaffinity(2), x/sys | `--cpus` pins every thread. A `CPUSet` holds 1,024 CPUs, and the parser refuses higher numbers. |
| Thread counts follow a cgroup's CPU limit | `runtime.GOMAXPROCS` | They do, with a minimum of 2. Only the index builder for tests uses `NumCPU`. |
| A `tls.Conn` can read again after `EAGAIN` or a timeout | `tls.Conn.readRecordOrCCS` | It keeps only errors that are not `Temporary`. This is not a documented guarantee; every secure connection in the tests depends on it. |
| `ReadTimeout` does not end a tail, nor `WriteTimeout` a profile | `connReader.startBackgroundRead`, net/http/pprof | Both replace the deadline. |
| slog writes each record with one call | `commonHandler.handle` | The log queue can drop whole records. |
| cobra checks exclusive flags that come from the environment | `Command.execute` | It validates groups after `PersistentPreRunE`. |
| A label cannot crash a scrape | client_golang's labels.go and registry.go | Names are valid UTF-8, and the registry recovers from a collector's panic. |
| An API that returns nil does not stop the others | `errgroup.WithContext` | Only an error or `Wait` cancels the context. |

## Two mismatches that need no change

**Delayed acknowledgements and the witness.** A kernel counts as silent after 6 unanswered probes, which take 150 ms, and
`TCP_DELACK_MAX` is 200 ms. Two facts close that gap:

- The verdict also needs 300 ms without a heartbeat or a segment. After regular heartbeats the first probe leaves at 81 ms, so its
  acknowledgement has 219 ms, and each later one has 300 ms. `TestLongestDelayedAcknowledgementIsNoSilence` covers this.
- Irregular heartbeats postpone the first probe, and then only the 150 ms apply. But `tcp_send_delayed_ack` caps the delay at the larger
  of 40 ms and the smoothed round trip, which the handshake has measured. The acknowledgement therefore arrives within
  RTT + max(RTT, 40 ms), which is under 150 ms for any round trip under 75 ms.

Beyond that round trip, a majority of voters could take a paused leader for a dead host. That costs one election and no data, and the
allowance then rises to 1.1 s. Requiring 9 probes would instead delay some failovers by 75 ms.

**`TCP_USER_TIMEOUT` and a closed window.** `tcp_probe_timer` aborts a connection once the timeout has passed since its first
zero-window probe, although the peer answers every probe. Only a voter that does not read closes its window.

- The end of a connection is no evidence against a leader. A witness connection carries under 2 KB a second, so its window stays open.
- The leader redials every 25 ms, and a handshake completes as soon as the voter resumes. Within two heartbeats an empty append reveals
  the lost batches, and the leader resends them. If a majority was paused, nothing has committed, so it still has them all in memory.

To check this, three replicas of a `quorlog dev` cluster got SIGSTOP for 900 ms, three times, under
`quorlog bench --rate 8000 --event-size 4KiB --payload random --duration 6s`. The host's `TCPAbortOnTimeout` rose by 3 in the first pause, and
not in the others. The highest latency was 916 ms with the aborts, and 910 and 912 ms without. There was no election, and no attempt was refused or
unknown. This was one run.
