# What a gateway spends on each protocol

An [earlier run](kafka-speed.md) found HTTP producers at under half of the native rate. These profiles compare all ways to append.
Unless stated, they ran on six reserved CPUs of a busy machine, with logs on tmpfs, and with TLS and tokens except for Kafka.

## Side by side

| Producers | Load for each gateway | Gateway's µs for a request | For an event |
|---|---|---|---|
| Native, 560 connections | 27,000 a second | 22 to 24 | The same |
| | 13,000 | 33 to 37 | The same |
| `POST /v1/events`, 560 connections | 13,000 | 38 to 43 | The same |
| `POST /v1/appends`, 16 uploads | 93,000 to 131,000 | | 11 to 14 |
| franz-go, 24 producers without linger | 8,400 records | 42 to 50, and **35 to 42** after the change below | 25 to 30 |

Cells below are shares of a gateway's CPU time, from `perf record -g`. Kafka's are from 109 samples of Go's profiler.

| | Native | `POST /v1/events` | `POST /v1/appends` | Kafka |
|---|---|---|---|---|
| The kernel's sends; its reads | 25%; 13% | 27%; 8% | 6% together | 15%; 8% |
| TLS | 12% | 13% | 7% | |
| Decoding and authorization | 8% | 14% | 36%, three quarters of it the JSON library | 12% |
| Submitting to the forwarder | 8% | 6% | 13% | 8% |
| Allocation | Under 2% | 5% | 9%, and 7% for collection | 7% |

**At an equal load, an HTTP request costs a sixth more than a native one.** The rest of the gap is in the protocol. A native connection has several appends in flight, which share reads and writes as the load rises.
An HTTP connection has one, so its cost does not fall, and N connections carry at most N appends in each round trip. The earlier 2,000 connections at 85,000 a second had a round trip of 24 ms (derived).
A producer with more to send should use `/v1/appends`, which is the cheapest of all.

## What was tried

**Raw system calls for Kafka's plaintext connections (kept).** They were the only clients' sockets whose reads and writes still woke the runtime's monitor thread.
`BenchmarkKafkaFleet` ran with `-fleet-size 120 -fleet-rate 42000`, in the order before, after, after, before, before, after:

| | Before | After |
|---|---|---|
| Gateways' µs for a request | 43, 50, 42 | 38, 41, 35 |
| Requests a second | 28,000; 20,700; 28,300 | 33,400; 29,000; 33,100 |
| p99, ms | 72, 86, 56 | 35, 48, 38 |

The gateways' cores hardly change, because producers that are answered sooner send smaller batches.

**Recycled payloads for HTTP (removed).** The commit "Try recycled payloads for HTTP's small appends" has them. Two of four gateways of one cluster ran that build, which cancels the machine's noise.
In three runs they took 43.0, 41.2 and 38.5 µs, and the others 42.4, 41.1 and 38.6. Collections fell by a third.

The same method tested two changes for native producers, at 27,000 a second on each gateway. Each cell is one run.

| Change | µs with it | µs without |
|---|---|---|
| None | 23.0 | 23.2 |
| Steps of up to 256 appends instead of 48 | 22.3 | 22.4 |
| Up to 512 appends and 12 ms, twice in each latency | 22.1 | 22.2 |
| The same, once in each latency | 22.0 | 23.5 |
| The whole heap is put on huge pages each second | 22.5 | 22.5 |
| The same for HTTP, at 16,000 a second | 36.1 | 38.2 |

We expected steps of 12 ms to save a third of the system calls. But the receipts of one commit already share a write, and most connections have at most one append in a step.
No function takes more than 4% by itself, and many of the busiest only touch a connection's state for the first time in a round. We believe that cache misses explain it; the machines have no hardware counters.

## On 32 CPUs

Sixteen gateways and four followers ran loads of 4 s on a calm host. "Before" lacks the changes above and those of [gateway-memory](../decisions/gateway-memory.md). The builds alternated under one generator, and every run was verified, with no failed append.
The CPUs waited 6 s for their host in the first run before, and under 1 s in all others. Cells are the p99 of each run in ms.

| Load | Before | After | After, with steps of up to 256 appends |
|---|---|---|---|
| Native, 350,000 a second | 1,558, 60, 60 | 65, 55, 52 | 45, 49, 47 |
| Native, 500,000 | 370, 208, 258 | 193, 166, 157 | 159, 156, 169 |
| `POST /v1/events`, 200,000 on 9,000 connections | 20 | 19, 18 | |
| `BenchmarkKafkaFleet`: 210,000 records, five gateways | 63, 32, 41 | 46, 32, 40 | |

The franz-go fleet thus meets 50 ms on a calm host, also without the change. Its producers take 13.5 cores and the gateways 8, or 42 µs for a request.

| Cores | Generator | Gateways | Leader | Other voters | Followers |
|---|---|---|---|---|---|
| Native, 350,000 | 8.7 | 9.6 | 3.7 | 2.2 | 1.5 |
| Native, 500,000 | 9.0 | 10.3 | 4.5 | 2.1 | 1.7 |
| HTTP, 200,000 | 7.2 | 9.1 | 3.5 | 2.5 | 1.1 |
| Peak load through 600 gateways, with 30 followers; one run, p99 19 ms | 4.7 | 11.2 | 4.5 | 1.7 | 3.6 |

**The whole machine is the limit.** At 500,000 a second an append takes 56 µs of it, and 850,000 would leave 38. The gateways and the generator alone take 39.

| Profile | Largest shares |
|---|---|
| Gateways at 450,000 | The kernel's sends 23% and reads 14%, TLS 12%, decoding 8%, submitting 8%, the scheduler 3%, allocation 2% |
| The generator at 450,000 | The kernel's sends 40% and reads 9%, TLS 14%, its readers 4%, generating events 3% |
| Followers at 450,000 | The kernel's sends 16% and reads 5%, TLS 21%, the scheduler 7%, allocation 5% |
| Gateways at peak load | The scheduler with `epoll_pwait` 23%, the kernel's sends 21% and reads 6%, TLS 10%, gossip 2% |

Each connection sends an append every 18 ms on average, so most appends need four system calls of their own, which no change in a member can merge. Peak load still follows [the wake-ups](../decisions/gateway-rounds.md).

### Longer steps

Steps of 256 appends gained nothing in the CPU time on six CPUs, but lowered the p99 above. They have a cost for a lone producer, whose window waits for each step.
With 128 appends on every member, `BenchmarkAppendMethods` gave a `Producer` 140,000, 140,000 and 124,000 a second, against 145,000, 134,000 and 157,000.
**A member therefore takes the longer steps only from 64 senders with an append in flight.** That rule ran by itself on 32 CPUs, alternately. Cells are the p99 in ms.

| | Without | With |
|---|---|---|
| Native, 350,000 a second | 367, 72, 54 | 58, 70, 48 |
| `POST /v1/events`, 280,000 | 438, 188, 69 | 219, 75, 46 |
| `BenchmarkKafkaFleet` | 42, 42, 33 | 46, 43, 35 |
| Seconds for which the CPUs waited for their host | 6.2, 2.3, 0.4 | 1.9, 0.6, 0.3 |

The host was calmer in each run with the rule, so only the last pair compares well. With the series above, the gain is about a tenth of the p99 and 2% of the gateways' CPU time. Kafka's p99 was 1 to 4 ms higher in each pair.
HTTP's highest rate at 50 ms is thus about 280,000 a second on a calm host, and the native one about 350,000.
