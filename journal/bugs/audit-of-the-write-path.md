# Audit of the rebuilt write path

An independent model tester read the [blocks](../decisions/blocks.md), the [stated flow control](../decisions/stated-flow-control.md) and the [client's sender](../decisions/client-sender.md), and tested the unchanged programs as processes.

## Promises checked

A receipt is for the bytes that were sent, at their offset. A request ID is stored once. A refused attempt is never stored, and reaches no reader. A `Producer`, an upload and
a Kafka partition keep their order. Nothing is acknowledged without a majority. A call ends by its deadline. Each event has its token's name, and obeys that token's limits.
v0.3.0 reads every batch. Members recover after the faults, and clients get equal shares of an overloaded leader.

## A gap in the tests

A member compresses only for a leader on another host, and each case used loopback addresses. No case therefore stored a sender's frame. With one gateway on each
address, the first 24 gateways are all relays, so only 4 of the 28 in `random_faults.py` can use one.

The runs below gave the members addresses of 10.9.0.0/16 on `lo`. For "shared hosts", gateways advertised two addresses, which a DNAT rule mapped to their own, so all but two used a relay.
`merged_blocks_keep_bytes_and_writers.py` keeps the cheap part of that. It fails if a block repeats its first writer for all entries.

## Runs

All used TLS, `programs/load` and the faults of `random_faults.py` that keep the disks, on CPUs that were shared with other work.

| Seed | Set-up | Events | Result |
|---|---|---|---|
| 1301 | 8 gateways | 395,026 | Clean |
| 1302 | 28 gateways; two voters and a third of the gateways of v0.3.0 | 308,920 | Clean, except that v0.3.0 refuses the load's `after_any` and `if_version=any` |
| 1303 | Race detector | 102,117 | Clean |
| 1304 | Shared hosts | 317,434 | Clean |
| 1305 | Shared hosts, mixed members, and the clients of v0.3.0 | 456,947 | Clean, except for the intended refusal of `after` in an upload, and the warning about old members |
| 1306 | Shared hosts, race detector | 84,421 | No race and no wrong answer, but **no recovery within 45 s**, and four Kafka producers had not drained after 50 s |
| 1306 | The same without the race detector | 301,753 | Clean, and recovered in 3 s |
| 1307 | Shared hosts, after the fix of the [leader's collapse](../measurements/tenfold-load.md) | 659,028 | Clean |
| 1308 | As 1305, after that fix | 619,752 | The refusals of `after`, and 10,390 Kafka records that differ for the checker of v0.3.0, which lacks `quorlog-origin-id` |
| 1308 | The same, with today's rule for that header in the checker | 1,031,817 | As 1305 |

The failed run had a load average of 160 on 8 CPUs, and gateways with round trips of up to 6 s. A lack of CPU time is the likely cause, but is not proven.

Eight gateways behind one relay were also offered about 1.6 times what they could store, with 2 s deadlines and pauses and kills. Goodput did not collapse, and the `bench` of both releases verified the log.
In a stall of 7 s with compressed blocks, voters reached 186 of their 256 MiB, and gateways 118 of 128 MiB. In both runs the leader was once replaced for being slow.
`FuzzAcceptedFrameDecodesAlikeBetweenOthers` ran 359,000 inputs without a find.

## Finds

**hang-1300: gateways of v0.3.0 starved upgraded ones.** Their appends state no bytes in flight, so the leader counted each byte as a client. It shares its capacity equally,
and so set the credit to one byte, which only upgraded members obey. Six uploads went through an old gateway and two through a new one, with 60 Mbit/s for each voter:

| Appends stored in 16 s | First gateway | Second gateway |
|---|---|---|
| Both upgraded | 15,360 | 4,974 |
| The first of v0.3.0 | 20,657 | 105 |
| The same, after the fix | 12,900 | 8,500 |

The adapter now counts a connection's unanswered bytes, and states them as one client's. Ignoring the old members looked simpler, and was not tried: they aim at a longer
queue than the leader does, so the credit would shrink in every interval. In that overload the old gateway refuses about 23,000 lines, before and after the fix, and about 600 under a leader of v0.3.0.

**A call could outlast `Config.Timeout`.** The sender read the clock before it took the call's expiry from its inbox. Found by reading; it now reads the clock afterwards.

**A member on an indirect route missed a queue on its own link,** because it took the other voter's transit for its own. That was also found by reading, and is fixed.

## Replaced tests

The deleted tests of marks, probes, hedges and local copies lost their mechanism, and their questions about outcomes have new tests. The slow-link cases use loopback
addresses, so compression does not relieve them. The simulator's overload test now demands refusals only without forwarders, and otherwise waits under 1.5 s, which is as strict. Three tests of `write/admission` are looser, and fail with their former bounds:

| Test | Before | Now |
|---|---|---|
| The longest wait after a pause of 900 ms, at half of the capacity | At most 1,000 ms | 1,205 ms |
| Refusals end after an overload | Within 1 s | Within 2 s |
| A client with a sixteenth of an overload's appends | 40% are sent | The share of any client, which is 0.4% |

The last is the design: shares are equal, and no longer proportional. The other two are costs.

## Not reached

Separate machines and real overload of the leader's CPUs; a malformed peer on a socket, beyond the decoders' fuzz targets; Kafka with `acks=0` through a relay.
One suspicion from reading was not reproduced, and costs only time: a gateway drops a relay's run if it has already forgotten the run's first block, and resends the rest after a bypass.
