# A gateway serves its sockets in rounds, and reuses its memory

## Problem

On [separate machines](../measurements/tenfold-load.md) at 350,000 appends a second, a commit took 9 ms of a p50 of 55. Peak load was 2 to 9 ms slower than with v0.3.0.
On [one machine](../measurements/one-machine-with-blocks.md), blocks gained nothing through 600 gateways.

## The waiting

A gateway on one thread sleeps between its [steps](stated-flow-control.md#steps), and then called `runtime.Gosched` to let its connections read. That was the wrong guess:

- A goroutine that has yielded is runnable, and the runtime polls the network only when nothing is. It therefore resumed without a poll.
- It also resumes after at most 61 other goroutines. Readers that ran later left appends, which caused another step and another sleep, again without a poll.

Sockets were thus read once in two or three steps, on the way out and back, in the gateway and again in its relay.

`rawtimer.Pacer` now waits on an eventfd, which the poller reports after every socket that was ready earlier. A second wait ends once their goroutines have run.
A relay's step is also at most 1.5 ms, which [the first measurement of relays](relays.md) found as good as longer ones.

Fifteen gateways shared one relay on six CPUs, with logs on tmpfs. A patch added 13 ms to the latency from which members derive their steps, and lifted the minimum of six pending appends.
The figures are therefore the waiting itself, beside a commit of about 1 ms. The builds alternated three times. Cells are p50 and p99 in ms.

| | 17,500 a second: each gateway's share of the tenfold load | 3,500: a relay's share of peak load |
|---|---|---|
| Before | 14.7, 27; 15.1, 28; 14.3, 27 | 12.0, 27; 12.0, 26; 12.3, 25 |
| After | **9.4, 13; 9.4, 13; 9.5, 15** | **2.9, 12; 2.8, 11; 3.3, 12** |
| No steps, one run | 3.3, 15 | 1.2, 3 |

At 17,500 an append cost the gateways 47 to 55 µs before, 44 to 60 after, and 106 without steps. At 3,500 it rose from 150 to 200 µs, because the relay wakes more often.
The rounds alone, with `--relay auto`, gave 9.6 and 18 ms against 14.4 and 28, in one run each.

## Where a gateway's time goes

Cells are shares of the gateways' CPU time in `perf` profiles on 32 CPUs, before the memory was reused. They overlap. The first column is from a cluster that had just formed. With 100 gateways that had settled, gossip took 2%.

| | 600 gateways, 70,000 a second | 600, 300,000 (overloaded) | 16, 600,000 (overloaded) |
|---|---|---|---|
| µs for an append | 165 | 42 | 16 |
| Socket writes; reads | 20%; 5% | 10%; 8% | 15%; 8% |
| The scheduler, with `epoll_pwait` | 17% | 4% | 1% |
| TLS | 10% | 9% | 15% |
| Allocation; background collection; page faults | 5%; 2%; 3% | 9%; 6%; 3% | 11%; 6%; 5% |
| The runtime's monitor thread | 2% | 9% | 2% |
| The forwarder | 5% | 8% | 11% |
| Gossip | 12% | 5% | 0 |

No Go function takes much over 4% by itself. The cost follows the wake-ups, each of which takes 55 to 80 µs when 46 gateways share a CPU. We believe that cache and TLB misses explain it; the machines have no hardware counters.

**The floor.** At peak load an append needs two wake-ups of 29 µs, two writes of 5.5 and two reads of 0.8, which is 71 µs or 4.9 cores. The target of 4.5 cores is below that.
It needs fewer wake-ups, and so steps of over 8.5 ms, which the p99 of 7 ms excludes. At 400,000 a second the gateways' 13 CPUs leave 32 µs, which they reach only with a backlog.

## What is kept

| Change | Gain by itself |
|---|---|
| Reads of up to 8 KiB use counted buffers, which the uplink releases with the receipt. Large blocks are copied into the send queue's pooled memory. A TLS read ends at the last record, instead of failing once more. | Two busy gateways: 30.7 and 30.6 µs for an append became 28.6 and 25.9. Allocation fell from 6.7 to 1.6% of the profile. The three were not measured apart. Sparse gateways gain nothing. |
| `MADV_COLLAPSE` puts the heap on huge pages at start-up. | 8.5% of each wake-up, for 3.5 MB of resident memory. The pages remained after 30 s of load. |
| A relay writes its replies on the goroutine that read them. | The goroutines had 8% of the gateways' profile, mostly for the writes themselves. Not measured alone. |

Equal runs differed by 50%, so alternating runs could not resolve the huge pages. Half of 92 gateways of one cluster got them instead, at peak load's rate for each, on two CPUs.
In six runs a wake-up took 67.7, 64.1, 57.6, 60.8, 76.2 and 76.9 µs without, and 61.8, 58.8, 52.7, 55.9, 69.5 and 70.4 with. Huge pages for the code added nothing that we could resolve.

A buffer is released only with its append's result, only on a member without a local leader, and only while no other goroutine encodes a step. In every other case it is ordinary garbage.

## On 32 CPUs

All changes except the huge pages, against the same commit without them, with one generator. The builds alternated, and every run was verified, with no failed append.
The CPUs waited 105, 203 and 44 s for their host in the runs before, and 127, 19 and 33 s after, so only the last pair compares well. Cells are in the order of the runs.
The two rates of a shape followed each other on one cluster, each like this:

    QUORLOG_SECURE=true scripts/bench-cluster FOLLOWERS GATEWAYS --rate RATE --duration 5s --keys 1000000 --topics parcel-scans,payments --json

| Followers; gateways; rate | p50 before | p50 after | p99 before | p99 after | Gateways' cores before | After |
|---|---|---|---|---|---|---|
| 30; 600; 70,000 | 47, 35, 10 | 18, 10, 19 | 138, 199, 47 | 57, 40, 59 | 11.4, 11.6, 11.5 | 11.8, 11.6, 12.0 |
| 30; 600; 150,000 | 99, 765, 52 | 126, 48, 57 | 1,419, 3,289, 971 | 1,195, 849, 876 | 12.3, 12.2, 12.9 | 12.6, 14.7, 10.2 |
| 4; 16; 350,000 | 86, 82, 44 | 387, 31, 27 | 280, 324, 140 | 1,613, 119, 81 | 9.2, 8.9, 9.7 | 8.2, 9.0, 9.3 |
| 4; 16; 500,000 | 649, 724, 494 | 694, 95, 72 | 3,201, 3,454, 2,569 | 3,203, 399, 240 | 9.5, 9.1, 9.5 | 8.4, 9.4, 10.0 |

The huge pages then ran by themselves at peak load, for 6 s, on a calmer host. The CPUs waited 12, 0.4 and 0.4 s without them, and 2, 0.6 and 0.7 s with them.

| | p50 | p99 | Gateways' cores | Leader's cores |
|---|---|---|---|---|
| Without | 10.8, 6.6, 6.5 | 72, 18, 21 | 11.8, 11.4, 11.3 | 4.1, 4.5, 4.3 |
| With | 6.8, 6.3, 6.1 | 29, 19, 19 | 11.1, 11.1, 11.0 | 4.3, 4.4, 4.4 |

That is only 3% of the gateways' time, partly because they then wake more often. The p99 does not change.

**The targets for one machine are missed, and 600 gateways gain nothing there.** The whole machine is the limit. The generator takes 8.8 cores at 500,000 a second, nearly as much as the gateways, and sent 73 ms late or more.

## What did not pay

**Steps of a fixed length on every gateway.** On saturated CPUs the lightly loaded gateways have a low latency, so they take no steps, and their wake-ups starve the busy ones.
The commit "Try steps of a fixed length on every gateway" has it. 92 gateways shared two CPUs, as 600 share 13, without followers. Each cell is one run, with p50 and p99 in ms.

| Rate, scaled to 600 gateways | As kept | 8 ms | 14 ms | 20 ms |
|---|---|---|---|---|
| 150,000 | 7, 156 | 15, 29 | 22, 31 | 31, 47 |
| 250,000 | 19, 128 | 29, 228 | 27, 77 | 34, 55 |
| 390,000 | 40, 352 | 50, 473 | 52, 359 | 51, 272 |

That would hold 50 ms up to about 200,000 a second, and not 400,000. It needs a signal of the host's CPU contention, and followers and the generator are late from 150,000 anyway.
The runtime's monitor thread takes 13% of such a gateway, because it wakes every 10 ms while a thread sleeps without its knowledge.
Raising the longest step from 6 to 16 ms changed nothing beyond the noise, because the light gateways never reach it.

**A poller of our own** was not built. By the profiles it would save the empty reads, the switches of goroutines and the monitor thread, 10 to 20% under load and nothing at peak load.
It needs its own deadlines and blocking writes, and a second path for requests that wait. Of an idle connection's 15 KB of live memory it would remove only the stack, 4.8 KB; `crypto/tls` holds 6.

## What stated flow control does not replace

**The native `refuseIfStale` stays.** The leader's credit applies to appends that a member has decoded. A member without CPU time has its queue before that, in its clients' sockets, where only the client's send time shows an append's age.
In one collapse of [a small gateway](gateway-memory.md) it made 493,000 refusals without decoding an event, and the forwarder 290,000. Replacing it needs a credit from each member to its clients, which released clients would ignore.

**HTTP's `resendLines` stays.** It controls no flow. A failed line ends its chain, and the API promises a result of its own for each later line, so those are sent again in a new chain. It also repeats a line that its token's quota has refused.
