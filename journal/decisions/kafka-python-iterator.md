# kafka-python's iterator

## The problem

kafka-python 2.3 accepts a Fetch response if its offset equals the consumer's position. `poll` advances the position with each response, so it discards a second one for the same offset.
The iterator calls `fetched_records(update_offsets=False)`, and advances the position only as it yields. One call that finds two responses with records for one offset returns both.
The [audit](../bugs/audit-of-kafka.md) saw that in runs with random faults, and once without any. There are four ways to get two such responses.

| Way | Bug | Rule, in `api/kafka/fetch_merge.go` |
|---|---|---|
| The consumer's gateway changes while a Fetch waits at the former one. | wrong-833 | The former gateway refuses fetches for 3 s. |
| The former gateway was paused, so it does not know that it was replaced. | wrong-835 | It refuses the Fetch that waited through the pause. |
| The heartbeat thread completes a Fetch while the next is being built. | wrong-835 | A repeated position gets no records, once. |
| The former gateway's response is delayed after it was sent. | wrong-1020 | None can exist. |

## The pause

The first idea was to answer without records when a Fetch has been held long beyond its maximum wait. It misses a pause that ends within the wait, which is 20 s in the case,
and a Fetch that waited in the socket. It would also take a slow read of the archive for a pause, each time. The server therefore measures pauses itself, with a probe every 250 ms.
A gap of more than 750 ms counts, because the other members need about 1 s to suspect a gateway. The refusal is the `NOT_LEADER_OR_FOLLOWER` of wrong-833.
A connection never gets it for a pause twice in a row, so no pattern of pauses starves a consumer. The price is that the second of two pauses in consecutive fetches is not covered.

## The heartbeat thread

`_create_fetch_requests` first lists the partitions without a completed response, and then skips the brokers with a pending request. It holds no lock in between.
If the heartbeat thread's `poll` completes the pending Fetch there, both checks pass. The consumer sends the same position again, blocks until that is answered, and finds two responses.
`kafka_python_repeats_records_after_heartbeat` forces that schedule, and got `first, second, second` before the fix. That the audit's run without a fault had this cause remains an inference.

The first guess was that no broker can prevent this, because the second Fetch has the bytes of a seek. It has, but one answer suits both: no records, this once.
A consumer that did seek asks again, and is served. One that has the first response omits the partition until `fetched_records` has taken that response, so a third Fetch cannot be merged with it.
The iterator also repeats a position routinely, when it sends the next Fetch before it has yielded the records. It discarded those responses, which are now empty.
kafka-go has the same Fetch version, but not the bug, and is exempt. Other clients without a software name before Fetch version 11 pay one round trip for such a seek.

With both rules, `kafka_libraries_outlast_random_faults` passed with the iterator in place of `poll` in all of three runs: seeds 1 and 7, and the control. It keeps `poll` because of the limit.

## The limit

Gateway A sends records for position P, and then becomes unreachable. The consumer learns of gateway B, and fetches P there. Take two executions.
In the first, A's response is lost, so B must send those records after finitely many fetches, or the consumer stalls for ever. In the second, the network delivers A's response together with that one of B.
B receives the same messages in both until it answers, so it answers in both, and the second repeats the records. The argument uses nothing of quorlog, so it holds for a change of leader in Kafka too. That was not run.
Waiting out the consumer's request timeout, which B does not know and which is 305 s by default, would be that stall for every consumer that uses `poll`.

`kafka_python_repeats_records_of_delayed_response` builds the second execution with proxies. The iterator repeated the record in 11 of 12 runs, and `poll` beside it in none.
The other run was not examined. The case therefore reports the repeat, and does not assert it.
Two gateways whose member lists briefly differ can also both answer. They could agree first only by refusing fetches whenever they cannot reach each other.

The requests of the iterator do not identify it, and the library names itself only on its first connection. The warning is therefore one line in a gateway's log, and not in the status, where no user of `poll` could clear it.
