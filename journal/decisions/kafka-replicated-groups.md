# Kafka groups and commit metadata in the replicated state

## The problem

An independent model tester ran Kafka's Java client, Streams and ClickHouse against quorlog, with Kafka 4.4 as the control.

| Bug | Symptom | Cause |
|---|---|---|
| loss-681 | A consumer without a commit skipped records when its coordinator died: up to 520 of 60,000 in ClickHouse | The next coordinator did not know its member ID. It rejoined, and reset to `latest`. |
| hang-682 | One static member's restart stopped its group while another was down | Every JoinGroup started a rebalance |
| wrong-680 | Streams emitted final windows again after a clean restart | It keeps its last window in the commit's metadata, which was dropped |

The first design had judged that replicating members "would save one rebalance". That was the wrong guess: a rebalance is not harmless for a consumer that has no commit.
wrong-30 and crash-21 had the same root, and each had added a guess about consumers that the coordinator could not see.

## Where the members go

A group of 256 consumers and 1,000 topics has 16 MB of subscriptions. A value had at most 64 KiB, and the namespace 1 MiB.

| Option | Verdict |
|---|---|
| One key for each member, or for each 64 KiB | Rejected (reasoned). A write changes one key, so a generation would need a commit record, and a collector for what a dead coordinator leaves. |
| A small key as the fence, and a large one | Rejected (reasoned). The two writes are not atomic. |
| One compressed value, of which ordinary reads return only the start | Chosen. The part that they omit is the **attachment**. |

With zstd and a 2 MiB window, that group takes 702 KB in the worst case, where each member lists the topics in another order. The limit is 2 MiB, so the leader's queue of state writes grew from 1 to 4 MiB.
The entry keeps its key, so commits, `cursors prune` and gateways of v0.3.0 use the same fence through an upgrade.

Commit metadata is an attachment too. In the cursors' own quota it would have broken the rule that an existing cursor can always move. The first 64 bytes of each are free,
because franz-go sends its member ID with every commit. For the same reason, metadata is dropped and not refused below feature level 4.

A full state can now exceed a frame of 16 MiB. The leader keeps one encoded snapshot for as long as voters fetch its parts. Paging by key was rejected, because the pages would come from different batches.

## When the coordinator writes

It writes when a generation starts, when the assignments arrive, when a static member is replaced, when a member is removed, and when it takes the group over.
Kafka writes only for the second and third, and for an empty group. The first is the fence for older commits. The fourth keeps a failover from reviving a static member that an admin has removed.
The fifth stops the former coordinator, which gets no more heartbeats, from expiring every session.

Each write changes the fence, also for consumers whose generation stays valid. Answering their commits with `ILLEGAL_GENERATION`, as before, would take their partitions away.
A commit whose fence fails therefore checks its sender again, and is repeated.

## What else took partitions away

- A consumer whose connection ended during a join was removed. A coordinator that stops ends all connections, so it would have emptied the group. Only a consumer that does not know its ID is removed now.
- Sessions expired while the cluster had no quorum, or in the first moment after the coordinator's own pause. An expiry now waits 250 ms, and needs a leader read.
- A newcomer that was refused for its size rebalanced the others at each retry. A new test found that.

## Static members

Kafka lets a static member keep its assignment even if it restarts with other topics, which it then never reads. Here that rebalances. So does a restart between the two rounds of a
cooperative rebalance, after which the revoked partitions would have had no owner.

## The other fields of the group APIs

| Field or code | Before | Now |
|---|---|---|
| SyncGroup's protocol type and name | Ignored | Checked and returned |
| The instance ID beside a known member ID | Ignored | Must match |
| The reason of a join or leave | Ignored | Logged |
| ListGroups' protocol type | Always `consumer` | The group's |
| A group that OffsetFetch names twice | The second was dropped | Merged |
| LeaveGroup at a new coordinator | `UNKNOWN_MEMBER_ID`, which tools take for "already gone" | Removes the member |
| A group beyond the memory limit | `COORDINATOR_NOT_AVAILABLE`, which clients retry without a message | `GROUP_MAX_SIZE_REACHED` |
| A commit's leader epoch and retention | Ignored | Still ignored, and documented. The epoch changes only with a restore, which restores the cursor too. |

## Groups of 1,000 topics

Two more limits stood in their way. A topic name with four digits counted as a random ID, so the group's cursors shared a quota of 10,000, and 1,000 topics have 12,000 partitions.
With tokens, each new cursor listed all the group's cursors to find its owner, which is quadratic. The writes of one commit now share one list.

## Results

| Test | Result |
|---|---|
| Java: two producers and three groups through two killed leaders, four failed gateways and an added one | Each of 8,709 records once in the log and in each group, and no revocation |
| Java: eight static consumers of 12,000 partitions, through a killed coordinator and their own restart | No rebalance |
| librdkafka: a static member restarts while another is down | The third consumer's longest gap is 0.3 s |
| `kafka-gateway-fails`, whose paused gateway is often a coordinator | Recovery took over 25 s in 6 of 16 runs, and in 5 of 15 with v0.3.0. franz-go retries a paused coordinator for up to 30 s. |

kafkajs is worse off. It never looks for another coordinator, and restarts as a new member. That now waits for its old session, 30 s by default, as it would with Kafka.

The rejoin timeout remains for entries without members, which exist only below feature level 4 and just after the rise.
