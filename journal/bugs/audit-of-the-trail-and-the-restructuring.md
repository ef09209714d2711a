# Audit of the audit trail, the restructuring and two Kafka fixes

An auditor who wrote none of this code read the fixes of [wrong-1880 and wrong-1881](audit-of-the-last-fixes.md), the [audit trail](../decisions/audit-trail.md), OffsetDelete and the restructuring.
It ran the unchanged programs as separate processes, and wrote the fixes below itself. All finds came from reading the code.

## The promises

1. An idempotent Kafka producer's records are stored in order, and a stored record gets no error that states the opposite.
2. Each listed action has exactly one entry with its actor, through failovers, restarts and an upgrade. Ordinary saves have none.
3. Only the scopes `audit` and `admin` read the trail. It has no secret, and users' text stays text.
4. The trail refuses no order that repairs a cluster or ends a misuse.
5. A tail has no gap and no repetition, and leaves nothing behind.
6. The client's programs of v0.3.0 compile, and the nested modules drop no check.

## wrong-2042: An abandoned batch with request IDs was stored behind its successors

The fix of wrong-1881 left out batches whose records have request IDs. Their retry also names no predecessor, and the leader knows none of their sequences. So the same steps
needed neither a trim nor a restart: Java gave a batch up while a paused gateway held it, and the log had the records 0, 2, 3, 1. It happened in 3 of 3 runs, and not without request IDs.

The retry after `ErrOrderUnconfirmed` now closes the earlier sequences, by the mechanism of wrong-1881. A retry whose first attempt failed before that check gets the refusal once too.
**The cost** is one write to the replicated state for each partition of such a producer when it changes its gateway. [A later audit](last-audit-of-kafka-clients.md) measured that at scale, and completed the fence.
Clients that name no software keep the old behaviour, because kafkajs returns to earlier sequences and would be fenced for good.

Two producers each of Java, librdkafka, franz-go and sarama then sent 65,867 records with request IDs through 12 kills, pauses and stops of gateways and leaders. None failed, and all were stored once and in order.

## wrong-2040: A stored versioned record got the error of a conflict

An application resent a stored record with its request ID, and librdkafka put a newer record in its batch. Both got `INVALID_RECORD`. librdkafka does not show the broker's message, so the application
could not tell that from a version conflict, after which it would make its change again. A record that was sent alone was acknowledged.

| Option | Verdict |
|---|---|
| Store the batch's records one by one | Rejected. A response has one code, and one record can be stored while another has a conflict. |
| Look the IDs up, and keep `INVALID_RECORD` if none is stored | Rejected. A paused gateway may still store an earlier attempt. |
| A retriable code | Rejected. The client would repeat the same batch until its delivery timeout. |
| `UNKNOWN_SERVER_ERROR`, which is final and states no outcome | Chosen |

## hang-2041: The trail refused emergency orders

A token with a used-up share could not move the leader, resume a superseded cluster or revoke an unlisted token. A voter without a free inode refused an attestation, because it could not write `audit-orders`.

The first three are now exempt. To keep them bounded, a transfer has an entry only if a successor is ready, and a repeated resumption has none. An admin that moves the leader in a loop can still exceed the pool.
An order whose file cannot be written stays in memory, so a restart before its commit loses the entry. That is better than a cluster that cannot recover.

**A wrong guess:** that the commit before a transfer fails while the leader's disk stalls. With every fsync of the leader delayed by 100 s, the command took 0.1 to 0.2 s in 3 of 3 runs.
The other voters commit the entry, and a transfer has always waited until the whole log is committed.

## Without a find

| Subject | Check |
|---|---|
| Exactly one entry | 1,002 changes of cursors by two tokens through all members, during 14 kills, pauses, wipes, transfers and restarts, and an attestation. The 963 cursors were exactly the entries, each with its token and member. Every voter had the same trail. |
| The upgrade | Commands worked after each member's upgrade from v0.3.0. The old command's changes are recorded, except a `cursors set` that looks like a save. `audit`, `config` and `trim` reported a malformed encoding at an old member, and now name the upgrade. |
| Kafka | CreateTopics, automatic creation, a reset, DeleteGroups and OffsetDelete had the token's entries. Commits had none. |
| Permissions and text | Four tokens and none at three roles, ten bad queries, and names with markup and control characters. The dashboard was only read. |
| Tails | 108 tails over HTTP and both releases' commands, with six filters, beside 460 abandoned ones and a paused leader. Over 5,000 waits for memory occurred. Each had exactly its events, and the goroutines returned to their count. |
| The client | The examples of v0.3.0 compile. Of that release's documented API, only what the changelog lists is gone. |
| Modules | Every test of the earlier tree still exists and is in `work`. The container's build context and `GOWORK=off` build. |
| Error fields, and the three splits | Read |

Not reached: a voter's memory with five full pools, which the memory plan omits and the manual now states; Kafka consumers and trims beside the tails; an image built by a container tool.
The entries of restores, forks and trims were checked only by the authors' tests.
