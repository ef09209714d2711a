# The leader states the credit, and members measure only their link

This replaces [the admission queue](admission.md), the marks of [overload-collapse](overload-collapse.md), and the hedged check of a slow relay. [Blocks](blocks.md) has the protocol.

## Problem

A member inferred three things that the leader knows: which appends it had deferred, how long its queue was, and how much of a latency was that queue.
Each wrong inference had got a rule: probes, overtaken appends, resending senders, overdue replies, a base latency that may rise. Five bugs stayed open, because two histories gave a member the same inputs:
hang-744 (a longer path looks like a queue), hang-745 and hang-1001 (4 MiB were sent before a slow link showed), hang-746, and hang-551.

## Design

- **Deferrals are stated.** A deferred append leaves every window. That alone deleted the probes, the overtaking rule and the resending rule.
- **Replies state the leader's residence.** The rest of a latency is the link and the leader's sockets. The member applies the rule of FAST TCP to that part only, so slow disks need no rule there.
- **The leader states one credit for each client.** Each block says how much its client had in flight. From the stored appends, the leader computes the max-min share at which its queue would take 50 ms.
- **Clients take turns** by self-clocked fair queueing. A wait is judged only when its append's turn comes, so there is no scan, and a queue that does not move refuses nothing.
- **A relay has no queue.** It keeps each append only to resend it after a failover, which saves its gateways the new leader's announcement.
- **A slow relay is found by the leader's stated latency,** with two pings and no second copy of an append.

## The credit: four designs

Each ran against the 17 scenarios of `admission`'s model, which were written for the old design, and against the simulator's backlog tests. The simulator found what the model missed.

| Design | What failed |
|---|---|
| 1. One credit for each member, multiplied by target / residence once in each round trip | 12 scenarios. The effect of a change shows a whole queue later, and a client above the new credit sends nothing meanwhile, so the leader could not see it. With longer rounds the latency reached 13.5 s. |
| 2. No rounds: each stored append pairs its member's bytes in flight with its own residence, and the highest such rate counts | 7 scenarios. A gateway with seven times the connections got the share of any other, and was refused after every pause. |
| 3. The same for each client | One heavy client set the credit, while the others together exceeded the capacity. The queue reached 10 s. |
| 4. The same with a histogram, from which the leader takes the max-min share | None; this is the product. |

In the model, a third of the capacity is normal load, and floods on a tenth of the members bring the total to three times the capacity. The longest wait of a normal producer is:

| Where the queue forms | In the first 2 s | Afterwards |
|---|---|---|
| In the leader | 310 ms | 65 ms |
| In its sockets or its link | 280 ms | 110 ms |
| In the links between voters | 740 ms | 200 ms |

### Wrong guesses

- **A floor of 8 KiB for each member** was itself a queue of 160 ms with 600 members, and made the shares equal again. One append in flight is the only floor.
- **Growing fourfold whenever the backlog was small** released every waiting client at once. The latency then swung between 90 and 650 ms. The growth now shrinks with the backlog's recent peak.
- **Ending the limit a second after the last late append.** A queue that is held exactly at its target has no late append, so the limit ended every few seconds.
- **Counting only stored appends.** Once all appends expired in the leader, the credit never changed again.
- **Telling slow disks from a queue of batches by the throughput.** Commits of large batches made it too noisy. The backlog at an append's arrival, divided by its residence, is steady for a queue and falls for slow commits.
- **Lowering the base commit time for as long as that cost no throughput.** With voters 50 to 100 ms late it fell to 0, and 2,829 appends were refused. It now falls only above 200 ms.

## The link

- **After a pause, the replies of a whole window arrive at once.** That looked like a link eight times as fast, and the simulator's goodput fell to 60%. As in BBR, the time over which the bytes were sent bounds their rate.
- **Members took each other's queue for a longer path,** and so lengthened it in turn, up to 693 ms. A rise now needs a step, four late rounds with almost nothing in flight, or a member without a backlog.
- **The first appends of a burst meet no queue.** On a path of 800 ms that doubled a full window again and again, and appends of 2 s expired. Such a link now grows only additively for eight rounds after a queue.
- **A pause filled the window of the busiest member first.** Its held appends then queued behind the newer ones of all others, and waited 1.2 s after a pause of 900 ms. A member without a backlog now goes on at its normal rate, and no wait exceeds 1.0 s.

## Refusals

Judging waits only at an append's turn keeps the queue deep, so refusals went on for 2 s after an overload. A queue that shrinks now refuses nothing for its wait, and they end within 1 s.
Comparing the growth with the queue's size was wrong: a deep queue would never have refused again. It is compared with the bytes sent, with a margin of an eighth; without one, 70 refusals remained.
HTTP appends are exempt. With the rule, `http_retries_sustain_overload` collapsed to 254 receipts a second, because their queue stayed just under their clients' unstated timeout.

## Steps

The first version of this sleep skipped polls; [gateway-rounds](gateway-rounds.md) corrects it.

A message that wakes a thread costs five times as much as one that does not. The prototype therefore served all sockets from its own epoll loop on a timer.
That would have needed a second version of each protocol's server. On one thread, a sleep that the runtime does not know of has the same effect: no goroutine runs meanwhile, and the next poll finds all sockets.

The first rule stepped whenever six appends were unanswered, for up to 8 ms. On 17 machines that raised the p50 at 70,000 appends a second from 13 to 18 ms, because a long path has six unanswered appends at any rate.
A step now needs two arrivals, and ends at 48.

Thirty gateways took 1,167 appends a second each, which is their share of the tenfold load, on 8 CPUs of a calm machine. The three variants ran in turn, three times:

    scripts/profile-leader 0 30 35000 --producers 450 --readers 0

| Variant | Gateways' µs for an append | p99, ms |
|---|---|---|
| A block for each read | 75, 76, 77 | 27, 26, 28 |
| Steps on a timer | 73, 74, 75 | 49, 36, 38 |
| Steps, and the thread sleeps | 70, 73, 72 | 23, 25, 27 |

That is 6%, far from the aim of 20 µs. At a latency of 7 ms a step has only two or three appends. A profile is flat: 37% is in system calls, mostly one write for each receipt and two reads for each append, and 7% in the forwarder.

The forwarder keeps only the attempts that are due within 500 ms in its heap. `BenchmarkStep` took 880, 958 and 926 ns for an append before, and 566, 551 and 538 after, alternately on a busy host. It allocates nothing.

## Results

The cases of hang-744, 745, 746, 551 and 1001 pass. In that of hang-745, goodput during the burst is the link's capacity.
`overload-leader` kept 100% of its best goodput of 110,000 a second at twice that load, in one run.

**A refusal costs a gateway more than a wait.** At first a refusal stated half of its wait, and each retry could wait 250 ms longer. Now it states the whole wait, and 500 ms.
Both ran alternately on 8 CPUs of a calm machine, with `quorlog-chaos run --burst-rate 113000 overload-burst`. No append failed.

| | Goodput, thousands a second | Refusals, thousands | p99, s |
|---|---|---|---|
| Before | 82, 107, 103 | 1,007; 51; 19 | 5.1, 2.4, 2.1 |
| After | 98, 113, 113 | 69, 8, 33 | 2.9, 1.6, 2.3 |

An earlier build failed 130,000 appends at that rate, when 1.9 million refusals saturated its three gateways. Slower gateways probably still do, so hang-160 stays open.

**A gateway without CPU time took itself for a slow link.** It read its replies late, shrank its window, and then refused appends that it had already decoded. The leader therefore states a block's transit too.
Readers with a backlog also never block, so replies and writes got one turn in 600 ms. Such a reader now yields after each group, and on one thread it waits for the mutex instead of filling the inbox.
In `overload-gateways`, unknown outcomes were 125,000, 186,000 and 247,000 with the stated transit alone; 114,000, 139,000 and 40,000 with the yield; and 168,000, 4,000 and 0 with both.
The host withheld a third of the CPU time in those runs, and goodput was 27 to 96% for any variant. The old design had 30 to 61% on a calmer host.

**The cheaper leader was replaced for its own load.** With all voters on one CPU it used 53% of it, under the 70% from which its delays count as its own work. While it limits the credit, a third now counts.

## Costs, and what remains

- **Shares are equal, not proportional.** In a general overload, a client far above the mean rate waits longer than before, and the others shorter.
- **The code is not smaller.** `admission` has about as many lines as before, and `forward` 500 more, for the records of blocks and the runs of relays.
- **A gateway without CPU time still loses goodput.** Its queue is in its clients' sockets, where no credit reaches.
- A leader of wire version 3 states no deferrals, so members apply their windows only while it reports congestion.
