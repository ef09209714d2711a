# Leaving a slow or silent server

## The problem

On separate machines, one vanished gateway host stalled its producers for 2.3 s, and a vanished zone for 6.3 s. A gateway that sent 300 ms late kept
its producers for ever. The client left a server only after 2 s of silence. Without a quorum, 1,000 calls sent 10,100 requests.

## What counts as evidence

| Option | Verdict |
|---|---|
| Hedge an append that is later than usual | Reasoned. A pause of the leader makes all 9,000 producers dial and send twice, when the cluster can least afford it. An idle depot has too few samples. |
| Ping every connection all the time | Reasoned. Detection in 100 ms costs 100,000 idle connections a million pings a second. |
| **Ping when a reply is 50 ms late, and judge only the ping** | Chosen. The server answers a ping itself, as v0.1.0 does too. A healthy client on a local network sends none. |

The handshake's discovery is the first sample, so a depot that has never appended already has a timeout. With pings that rare, a timeout that noise had raised
would never fall again. So while it is above its lower bound, one call a second carries a ping.

A paused process's kernel acknowledges the ping, up to 40 ms late. Counted as progress, that would restart the timeout, so only acknowledgements of a backlog count.

## A warm second connection, or a dial on demand

Both were built. "Keep a standby connection to another gateway" dials a gateway on another host 0.5 to 2 s after the append connection, and a comparison then needs only a ping.
"Remove the standby connection" reverts it. The history must still be verified at the move, because the client may have appended since the standby opened.

| | On demand (chosen) | Warm |
|---|---|---|
| 2,000 clients with TLS connect and then idle, two runs: sockets; memory | 2,000; 74 and 76 MiB | 4,000; 110 and 114 MiB |
| Their process's CPU time | 1.6 and 2.1 s | 3.7 and 3.8 s |
| Its CPU time in 2 idle seconds | 0.3 ms | 0.3 and 12 ms |
| A gateways' host fails at peak load, median ms until another gateway has answered | 13 to 15 | 2 |
| A third of the gateways vanish | The next host is tried after 30 ms | A third of the standbys are dead too, and need their own timeout and then the same dial |

A move takes about 145 ms: 120 to detect, 15 to connect and 9 to verify. So a standby saves under a tenth, and 100,000 producers would hold 200,000 connections. It was not run in `reconnect-storm`.
At peak load its 9,000 extra handshakes fell into the control window, and its 18,000 sockets came close to the generator's limit of 20,000 descriptors. `gateway-host-paused` had +441 ms, and `zone-vanishes` and `gateway-host-vanishes` collapsed, as runs without it also did.

At half the load, with 600 gateways and 4,500 clients, each cell is one run. Times from the start of the silence to the end of a move are the median, the 99th percentile and the maximum.

| | On demand | Warm |
|---|---|---|
| `gateway-host-paused`: added wait; move, ms | +333; 138, 317, 347 | +329; 136, 299, 340 |
| `zone-vanishes`: move, ms; comparisons | 183, 568, 723; 3,584 | 167, 294, 335; 1,461 |

Our timeouts ended both runs of `zone-vanishes` before they reported any wait, the warm one only 0.9 s after the fault. **That row is no fair comparison**, and whether a standby helps after a lost zone is open.
We kept dialing on demand, because the standby gained nothing for one host, and its cost is permanent. For one host, the slowest moves are late in all three phases, and detection is the longest.

The handshake is also the measurement of the alternative. The client moves only if its server is still silent after it, or loses two more pings against it.

## Several dead candidates

A third of 9,000 producers lose their gateway with a zone, and the unluckiest meets about seven dead candidates in a row (derived). The usual delay between attempts doubles,
to protect handshakes that lack CPU, and would take seconds for that. A host whose kernel does not answer costs no handshake, so it gets a short connect timeout and no doubling.
With 8 addresses in a discovery, one list in 6,561 is all dead, which some producer would meet in many zone failures. It now has 16.

Those timeouts do not count as failures of the candidates. If the client's own link is down, they would rank every gateway behind the voters.

## Results

5 voters, 18 gateways and 3 followers ran with TLS on one busy 32-core machine, with about 4,000 appends a second from 558 clients. Half of the blocking
clients appended every 3 s on average. Each cell is the worst wait in ms of one run. Before the fault it was under 90.

| Fault | Before | After | After, with members of v0.1.0 |
|---|---|---|---|
| A gateway is paused: busy, idle, producer, connecting | 2,521, 2,526, 2,178, 302 | 119, 117, 114, 157 | 171, 163, 147, 195 |
| A gateway vanishes | 2,042, 2,054, 1,580, 322 | 118, 116, 116, 158 | 247, 269, 251, 195 |
| A gateway sends 300 ms late | 833, 805, 891, 320, and no move | 134, 133, 116, 175 | 225, 135, 156, 184 |
| The leader and 6 gateways vanish: busy, idle, producer | 3,272, 3,521, 3,364 | 323, 319, 329 | 315, 309, 325 |
| The leader is paused for 900 ms | 923 | 929, with no dial | 942, with no dial |
| A follower is paused: tail, read, move of a long poll | 2,075, 2,122, 2,024 | 85, 117, 208 | 103, 120, 234 |
| A follower sends 300 ms late | 6,338, 311, over 3,000 | 122, 115, 138 | 130, 123, 166 |

The machine was busier during the first and the last column. On links with 1% loss each way, round trips of 80 to 120 ms gave 83 dials and 1 hedge in 99,393 appends.
Round trips of 160 to 240 ms gave 233 dials and 1 hedge in 99,948. Those dials include the one comparison of each client whose round trips exceed 150 ms.

## Thousands of clients in one process

At peak load, 9,000 clients share one process with 12 threads. When it fell behind, every ping was late, so every client started a comparison. Their short connect timeouts
expired too, and each tried one candidate after another: over 20,000 dials a second, which kept the process saturated. With comparisons disabled, `leader-pauses-once` passed.

The first remedy, c225701 "Bound the comparisons of a process's clients", limited how many comparisons of a process dial at once. Each cell is one run with `--peak --secure` on 32 cores.

| Limit | `leader-pauses-once`: dials after connecting, added wait | `gateway-host-paused`: added wait | `zone-vanishes`: added wait |
|---|---|---|---|
| None | 430,000, no recovery in 28 s | No recovery, in an earlier run | No recovery, in an earlier run |
| 64 | 2,700, 1.3 s | 0.79 s | 6.7 s |
| 256 | 5,400, 1.5 s | 0.77 s | Not run |

We chose 256, because a limit also queues the moves that are needed. It does not remove every overload. With a limit of 64, one run of `leader-killed` on a contended host
fell behind before its fault and did not recover: it had 300,000 goroutines, and made 50,000 retries and 2,000 dials a second. The generator did not bound its calls in flight.

12dc839 "Do not count a client's own lateness against its server" removes that limit, and asks the kernel instead.

| What looked like a slow server | What the client checks now |
|---|---|
| The ping was still in the client's send queue | The kernel has nothing unacknowledged, and lacks the ping |
| The reply was in the socket, unread | `SIOCINQ` |
| The round trip included the wait for the receiving goroutine | `tcpi_last_data_recv` dates the reply |
| The connect had completed, but its goroutine ran after the deadline | The timer cancels only a socket that has no peer |

One run of `leader-pauses-once` each, on a host that withheld 1 to 6 cores. Each row includes those above it.

| Change | Dials after connecting | Worst wait |
|---|---|---|
| The limit of 256, and [no interception of fsync](../measurements/waits-at-peak-load.md#why-they-did-not-finish) | 124,000 before the fault | Did not finish in 45 s |
| The kernel's evidence instead of the limit; at most 1.5 s of load in flight | 7,400 | 5.3 s |
| The delay between pings grows to 400 ms instead of 100 ms | 1,200 | 2.2 s |

While the leader was paused, the gateways still used 11 cores, as under the whole load, so we tried fewer pings. The price is that a gateway which fails while the leader
is slow is noticed up to 300 ms later. The delay returns to 50 ms after three prompt replies, or an idle second.

## Comparisons that amplify an overload

We had assumed that the worst waits were slow moves. A trace of every comparison at peak load showed that the victims of a vanished host moved in about 145 ms. The long waits came with later stalls of the whole saturated machine, which the clients prolonged.

| What the trace showed | Change |
|---|---|
| 2,602 comparisons after a lost zone made 12,730 dials. A handshake took 577 ms, and was hedged after 70, 210 and 490. | A comparison hedges after 500 ms. A dead host needs no hedge, because its connect times out. |
| During an overload nearly all 9,000 clients had three round trips over 150 ms, and each dialed about four times. | A server that has been fast needs 60 such round trips. |
| Clients moved between live gateways. By reading, a later ping had timed out, although the other gateway was as slow. | The silence must also exceed 1.5 times the other's round trip, plus 30 ms. |
| Not traced: each late ping could start a comparison, up to the burst of 10. | For 2 s, the next needs twice the silence. |
| Up to 18 dials in a move | One candidate of each host comes first. |

The five changes were measured only together, in alternating runs with `--peak --secure --heal-without-load` on a new machine of 32 cores. Its host withheld 221, 500 and 30 CPU-seconds from the
three rounds before, and 33, 61 and 1 from those after, so **only the third run before is comparable**. "None" did not finish in 50 s.

| Scenario | Figure | Before | After |
|---|---|---|---|
| `gateway-host-paused` | Control's worst wait, ms | None, none, 1,131 | 279, 1,061, 214 |
| | Added wait, ms | None, none, 2,498 | 478, 980, 413 |
| | Dials | None, none, 11,975 | 1,357, 4,991, 1,114 |
| `zone-vanishes` | Worst wait, s | None, 15.9, 15.1 | 13.3, none, 4.5 |
| | Dials | None, 218,149, 265,680 | 117,425, none, 23,328 |

Both scenarios still miss their targets on one machine. In earlier traces some comparisons had tried all 34 candidates. We suspect the descriptor limit, which now ends a race at once; that change came after these runs.

## Servers that lack CPU while the clients do not

The [limit of 64 hedging clients in a process](client-failover.md#handshakes-after-an-outage) allowed 1,500 clients of silent servers 1,756 dials in 4 s. Its successor allows 7,500 if their process is idle,
as 1,500 separate processes always made. Independent clients cannot return to 1,756: each must dial a second server when its first is silent, which is already 3,000.

`TestSaturatedServersGetBoundedDials` models what the hedges cost. 1,500 clients connect at once to 48 servers. Each of a handshake's four round trips queues for its server's one CPU.
The model is deterministic, so the test's bounds are its results.

| Server's CPU time for a handshake, ms | Time without hedges (derived), ms | First connection: dials; ms | Comparison: dials; ms |
|---|---|---|---|
| 5 | 160 | 1,704; 160 | 1,500; 160 |
| 10 | 320 | 3,120; 480 | 1,500; 320 |
| 20 | 640 | 4,920; 1,440 | 2,700; 640 |
| 40 | 1,280 | 6,960; 3,200 | Not run |
| 100 | 3,200 | **No client connects**: all 48 attempts of each reach the timeout of 4 s | Not run |

So hedges make a backlog of handshakes up to 2.5 times as long, and in the model one of 3.2 s on every server does not drain. That was not tried on real servers, which unlike the model refuse most handshakes that have waited 300 ms while their CPU is saturated.

| Option | Verdict (reasoned) |
|---|---|
| At most one or two hedges | A client behind that many silent hosts of a vanished zone waits for 4 s. |
| No hedge once the server's kernel has accepted the connection | Saturated servers would get 1,500 dials, and a vanished zone is left as fast. But a paused gateway's kernel accepts too, so a connecting client would wait for 4 s instead of 157 ms. |
| Restart the hedge delay at each reply of the server's process | It slows no move, and is the next to try. It needs a signal from inside the TLS handshake, and saves no hedge before the first reply. |
| **Keep the doubling delay** | Chosen: we expect one paused gateway far more often than seconds of backlog on all of them. |

## The duplicate flag

`Duplicate` is false if any answered copy says so. A duplicate receipt from the abandoned server waits for the hedge, which may be what stored the append. The opposite case
stays true: to wait for the silent server would undo the move, and to guess false would report a caller's real repeat as new.

## Retries

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Fail a call when the budget is empty, as gRPC does | Every failover would fail appends that succeed today. |
| A tenth of a retry for each success | After an outage, 1,000 waiting calls would resume at about 11 a second. |
| **Wait for the budget; 10 a second, and 2 for each success** | The resumed calls double in each round trip. `FailFast` serves callers that prefer the refusal. |

A lost connection needs no budget, because all its calls must move at once. Neither do long polls and tails, which may not end for a minute and so would earn nothing.

## A gateway whose own path to the leader is slow

It answers pings promptly, so it looks like a slow leader, and its clients used to stay.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Compare gateways whenever appends are slow | A slow leader makes every client dial. |
| Ask for a discovery whenever appends are slow | A slow leader costs each client a JSON document every few seconds. |
| A flag in the reply to a ping | Clients of v0.1.0 reject the extra byte, so it needs a wire version. |
| **A [slow gateway](slow-gateways.md) answers a ping with `lagging`** | No further packet. The Go client of v0.1.0 accepts any reply to a ping. |

The report only starts a comparison, of a lookup through both gateways: one that is far from the leader may still be the best for its neighbours. In one run of `gateway-uplink-late` with 30 gateways and
5,000 appends a second, the last wait of 300 ms began 4.1 s after the onset. All 21 comparisons ended in a move, within 71 ms. The rest is the time of the leader's verdict.
