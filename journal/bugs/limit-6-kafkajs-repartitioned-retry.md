# kafkajs stores a keyless record twice, and one partition then fails

**Found by** an independent model tester. After one lost response, an awaited `send` without a key was stored twice, and every later `send` to one partition failed. **This is a limit**, which [a token can enforce](../decisions/kafka-honour-or-refuse.md#kafkajs).

**Cause.** kafkajs takes the first partition's sequence back and sends the retry to the next partition. It then reuses that sequence for other records, and never takes a new epoch.

**No gateway can prevent the duplicate.** The Produce requests of two runs of kafkajs 2.2.4 were recorded, both with a connection that was closed after the first request:

| Run | Acknowledged sends | First connection | Second connection |
|---|---|---|---|
| The response is lost, and kafkajs retries | 1 | Partition P, sequence 0, value V | Partition P+1, sequence 0, value V |
| The response arrives, and the application sends V again | 2 | The same | The same |

Only the timestamps and the random P differ, and kafkajs stamps each attempt anew. A gateway that dropped the second request would lose an acknowledged record in the second run.

**The failing partition has no safe fix either.** kafkajs advances a sequence only after a success. A success without storing the batch loses it. Storing it is what caused
[the duplicates of overlapping sends](wrong-10-overlapping-kafka-batches.md), and the gateway cannot know whether the stored batch will be retried. The refusal stays.

**What helps.** With `quorlog-request-id` on each record, 480 keyless sends of up to 300 records, awaited and overlapping, had no duplicate and no sequence error through 43 lost responses.
Awaited sends with keys had no duplicate through 33, but sequence errors followed the one `send` that gave up. The documentation no longer says that awaiting is enough.

**Test.** The case `kafkajs_awaited_send_is_stored_twice`.
