# Audit of conditional appends and quotas

An auditor who wrote neither feature ran the unchanged programs as separate processes, before and after the keys of versioned topics moved to disk.

## Promises

| | Promise | Checked by |
|---|---|---|
| C1 | A key's versions are 1, 2, 3 and so on. Of racing writers exactly one wins, and a conflict has a stored winner. | The load |
| C2 | An append stores all of its events or none. A refused one is absent, and "can never be stored" covers every attempt. A retry of a stored one gets no conflict. | The load |
| C3 | `last=1` and cursors are linearizable, on any member. | The load |
| C4 | A versioned topic has only events with a version, also if appends race its creation. | The load, a case |
| C5 | Once a start has returned, no append of an earlier epoch is stored, and leader reads have all that were. No two starts share an epoch. | The load |
| C6 | A cursor moves in its append's commit. Of moves and conditional saves from one offset, one succeeds. | The load, two cases |
| C7 | Versions and epochs survive restarts, wiped voters, trims, backups, restores and forks. | Scripts |
| C8 | The documented permissions, limits and commands. Members and clients of v0.3.0 refuse what they do not know. | Scripts |
| Q1 | A token stays near its quota, and delays no other token. | Scripts |
| Q2 | Throttled producers keep their order, and lose nothing with `acks=0`. A revocation ends their backlog. | The load, scripts |

The load also checks the brief's promises that a receipt keeps its offset and that a request ID is stored once.

## What ran

**The load** is `programs/conditional_load` under `random_faults.py`, with 5 voters, 5 gateways and 2 followers; [testing](../../docs/testing.md#cases) has the command.
Faults were kills, pauses, cuts, packet loss, slow syncs, wiped and rolled-back disks, and transfers. Calls have timeouts from 2 ms, and some appends go through two members at once.

| Seeds | Variant | Events | Violations |
|---|---|---|---|
| 1, 2, 4, 6, 8 | Keys in memory | 1.3 million | 0 |
| 3, 5, 7, 9 | With TLS and a quota of 2,000. In seed 3, the load's HTTP and Kafka clients rejected the certificates. | 0.3 million | 0 |
| 10 to 16, 18 | Keys on disk, with `version-table-kib` 4 or 1. Three runs also damaged files. | 2.7 million | 0 |
| 20 | After all fixes, with TLS, the quota and keys on disk | 67,000 | 0 |

The checker found four planted bugs: no wait for an uncommitted epoch, cursor save or topic creation, and uncommitted versions ignored.
It first missed two in 10 s without faults. Both appeared with slow syncs, and with appends that begin closer to the creation.

**Scripts**, which are not kept, compared up to 5,700 keys with a model after each of: a trim, two wiped voters, a kill of all, lost state files, damaged files of versions on the leader,
missing ones in the archive, a backup, a fork, and restores to the end and to an offset below the newest checkpoint. An export imports into a versioned topic, twice. The refund example refunded
1,000 payments once each in three runs of about 70 overlapping instances, with kills of the leader.

**Quotas.** Eight librdkafka producers (`acks=0`, idempotent or not, zstd) stored 1.10 to 1.13 of their quotas in the first 10 s, in order and complete. A backlog of 59 s with `acks=0` was stored after its producer had exited.
Beside 60 throttled Kafka connections, or 12 throttled uploads, on a gateway of 128 MiB, other tokens' single appends took at most 0.05 s. Nothing was stored after `token revoke` had returned.
Two effects remain. `POST /v1/appends` refused half of 8,000 lines at a quota of 200, because its 1,024 waiting lines outlast their timeout. A producer without idempotence whose timeout is shorter than its backlog stores duplicates.

## Finds

| Bug | What happened | Remedy |
|---|---|---|
| loss-1680 | At feature level 3, an upgraded leader acknowledged a cursor move that voters of v0.3.0 ignored. The next leader had the old offset. | The leader refuses conditions below level 4. |
| wrong-1681 | After a restore, a move took an offset of the old log without the cluster's ID, and skipped events. | It has the guard of a cursor's save. |
| wrong-1682 | Stored Kafka records got `INVALID_RECORD`: those with request IDs before a conflict in their batch, and the retry of a producer without idempotence. | At first only documented; see [the later fixes](#later-fixes). A response has one code for a batch, and such a retry equals a rival's record. |
| wrong-1683 | Beyond 1,000 topics, a name with events could become versioned. `last=1` then found none of them. | The replicated state has 8 KiB of such names' hashes, and refuses the creation. |
| hang-1684 | The refund example exited at a claim without a key, on every start. | It rejects the claim. |
| hang-1685 | A voter that had discarded its state uploaded from an empty catalog, and wrote a manifest without the checkpoint. If all had discarded theirs after a trim, no append was stored again. | A voter whose state is behind writes neither. |

For wrong-1683, refusing all versioned topics beyond 1,000 would let one faulty producer disable the feature for good, and a search of the log would time out. Events from before feature level 4 are not covered.

The case of hang-1685 is a race, which the old code lost in 2 of 7 runs. The first fix still uploaded in 1 of 10, from a record that it had read just before the state returned.

## Not checked

Peak load, power cuts, an archive in S3, tables of more than a few MiB, Java and kafkajs producers, and cursor moves against a running Kafka group.
By the code, a restore also restores the writers' epochs, so an instance that a lost start had fenced can write again. Against a member of v0.3.0, a new Go client's conditions fail with "malformed encoding", which does not name the cause.


## Later fixes

A second engineer fixed what the audit had left open.

| Problem | Fix | Rejected |
|---|---|---|
| wrong-1682 | Before it stores anything, a gateway refuses versioned records from a producer without idempotence, in a batch that request IDs split, or from kafkajs without a request ID. | Request IDs in place of idempotence: such a producer may resend a stored record in one batch with newer ones, and any refusal of that batch is wrong for it. Errors for single records: clients fail the batch's other records too. |
| wrong-1820: a restore revived a fenced writer, and returned epochs twice. | The epochs of a restored or forked cluster have a base of 51 bits from its ID, so none of a related cluster holds. | Deleting the writers in the restore: later starts would still reuse indexes, and a fork writes no batch. A generation number: two restores of one source would share it. |
| wrong-1821: a name with events from before feature level 4 could become versioned. So could one whose registration had failed at the topics' byte limit, which the review of wrong-1683 found. | If the registry is full at the rise to level 4, every name counts as used. Any failed registration records its name. | A search of the log, which would time out. The cost is that such a cluster gets no versioned topics. |
| Conditions for a member of v0.3.0 failed with "malformed encoding". | The client refuses them before it sends, and names the upgrade. That release's HTTP API refuses all three parameters and fields as unknown. | |
| An upload above its quota lost half of its lines to `quota_exceeded`. | It resends those lines as it resends the successors of a failed one, and authorizes them again. Three concurrent uploads stored all 8,000 lines in order, in 39.8 s at a quota of 200. | A smaller window, which fails again when several uploads share a token. |
| The fix of hang-1685 checked the state only after it had built the manifest, so one from a state that was just replaced could pass. | It checks before and after. This was found by reading, and has no test. | |
