# Audit of the late fixes to the write path, the Kafka API and the clients

An independent model auditor read the last fixes before the release, and ran the programs as separate processes on 8 to 10 shared CPUs.

## Finds

**loss-1000 (fixed): send times dropped Kafka records with `acks=0`.** kcat uploaded 3 MB through a gateway with a 2 Mbit/s link to the voters, and exited with 0.
A copy that needs over 5 s to reach the leader was now refused. The gateway's retry waited behind it and expired too, until the gateway gave up after a minute.

| Version | Runs that stored all 3,000 records | The others stored |
|---|---|---|
| v0.3.0 | 4 of 5 | 2,545 |
| The commit before send times | 1 of 1 | |
| With send times | 0 of 7 | 890 to 1,464 |
| No send time for such records | 4 of 8 | 1,980 to 2,564 |
| That, and each unknown outcome doubles the next attempt's timeout, up to 20 s | 8 of 8, and 3 of 3 with relays | |

Three of the short runs were stopped after 30 s without further progress. The first guess, that the send time was the whole cause, was wrong: copies every 5 s also fill the link.
One timeout of a minute was rejected without a run, because a held successor would keep the client's window for that long. The doubling was not measured alone.
A relay still states a send time on its own hop. A link so slow that the gateway's minute runs out still loses such records.

**hang-1001 (open): the same link stops a producer with acks.** Its batches time out, and its resends wait behind them. kcat did not finish in 3 of 3 runs.
It does not with v0.3.0 either, which stores every record and then each resend again. Two batches of 100 kB in flight pass.

**hang-1002 (fixed): one client can count as a fleet.** The fix of hang-831 never forgot a key's addresses. After a client with its own `client.id` had connected from 16 addresses in turn,
the members named 6 gateways for it. That is the routing of v0.3.0, and the cause of hang-683. [Only open connections count now](../decisions/kafka-routing.md#without-the-clients-address), except for default IDs.

## Checked without a find

| Change | Check |
|---|---|
| Digests of recent appends | `repeated_ids_keep_their_answers_across_leaders`: uncommitted appends, other data under their IDs from the next leader, and repeats beyond the sequencer's cache and the digests. Only `Commit` records a digest. |
| Send times | No append failed in the 3 s after a pause of the gateway (23 s), the voters (6 s) or all members (23 s). A send time only moves a deadline, and the rule for `refused` does not read it. |
| Marks through relays, retry delay, v0.3.0 | Go clients and relaying gateways of both releases overloaded an 8 Mbit/s link while the leader was killed. All 30,000 appends were acknowledged and verified. |
| `events` and patterns | librdkafka reports an error for `events` beside a pattern, as documented. |
| wrong-833, hang-832, hang-834, hang-890, wrong-891 to wrong-894, the Producer's order | Read only. |

## The changed tests

| Test | Verdict |
|---|---|
| `leader-links-flap` | As strict. A probe each millisecond measured outages of 894 to 901 ms in 8 runs of the new rule. |
| `gossip-cpu-starvation` | The targets are unchanged. A slice grows only while the member is runnable and has had under 50 ms of CPU time. Read only. |
| `overload-burst` | **Weaker.** Its failed appends have no bound while hang-160 is open. The last run before the mark had 50,081. v0.3.0 did not enforce that target either, and the promises are still checked. |
| The cases of hang-3, hang-24 and hang-551 | **Weaker.** As `intermittent` they may pass or fail, so they detect no regression. |
| The e2e test of sarama with request IDs | **Weaker.** Its backoff of 3 s removes the trigger of hang-161, whose own case is `intermittent`. |
| The simulator's intercepted requests, the sizing and inbox tests, the routing tests, the cases of `recover`, of many topics and of the moved voter, and the test of separate archives | As strict, or stricter. |

## Not reached

A jump of a monotonic clock on real processes, a leader that saturates its CPU, kafka-go during a change of its gateway, and reruns of the scenarios.
