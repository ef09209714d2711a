# Audit of trims and the archived index

An independent audit of `trim`, the retention, the deletions, `archive verify`, `archive release`, the archived request ID index and its checkpoints.

## Promises

1. No trim removes an event at or above its start, or passes a cursor that the admin has not named.
2. No object or checkpoint is deleted while a live cluster needs it.
3. A retry of any ID at or above the start gets its original offset, whatever has failed.
4. A read below the start gets 410, and no reader skips events silently. No leader read shows a trimmed event once the command has returned.
5. Cursors, topics and revocations survive trims, checkpoints and restores.
6. No clock deletes the log.
7. `archive verify` and `restore` claim only what they have read.

## The record

Five voters, two gateways and a follower ran as processes. Six HTTP producers used random and ordered IDs, three others retried old IDs, two readers read at random
offsets from every member, and a trim followed a moving cursor about every 10 s. The grace period was 3 s, the local window 1 MiB, and a checkpoint was due every 300 events.
Every few seconds a voter, mostly the leader, was killed, paused or wiped, or lost its index or its summaries. All voters were killed at once, the bucket failed, or an archived run was deleted.

Five runs had 184,000 acknowledged appends, 107,000 old retries and 80 trims: two with a directory, two with a mock bucket, and one without an archive. No promise was broken.
Each ended by reading the whole log and retrying 4,000 IDs, and those with an archive passed `archive verify`. One also repeated those checks on the restored cluster.
The other three with an archive did not get that far, because my script restored only one voter. Forks of a trimmed log passed, with and without an archive.

A sixth run, after the fixes below, had 21,000 appends and passed all checks, also on the restored cluster. So did two more:

- A v0.3.0 cluster with 32,000 random IDs was upgraded member by member, and then trimmed, with ten kills of the leader or of all voters. kcat read exactly the kept records.
  Its earliest and latest offsets, the groups' cursors and 3,000 retries were the same after a restore.
- A token whose revocation had been trimmed and deleted stayed revoked after a restore.

## Finds

| Bug | How it showed | Fix |
|---|---|---|
| loss-1280 | An unforked block-level clone trimmed its log, and deleted objects that production needed. The survey counts clusters by ID, and the clone has no ID of its own, although the archive showed both logs. | Every deletion first searches the cluster's objects for another history. |
| hang-1283 | All voters lost the file of the replicated state after a deletion. They replayed from batch 1 for ever, beside a checkpoint with that state. A single voter needs only one damaged file for this. | Without a leader's copy, a voter takes the checkpoint's state, after comparing its position with its log. |
| wrong-1281 | `restore --end-offset` before the oldest checkpoint of a trimmed log said "the log ends at offset 0". No page named that limit. | The error names the oldest checkpoint. |
| wrong-1282 | A search for a trimmed request ID said that it "has not committed". | The error names the trim. |
| wrong-1287 | A restore reported no lost object before the checkpoint if an earlier release had restored the cluster, because its parent is unknown. Found by reading. | Any other cluster may have the objects before its own. A number that none has is a loss. |
| security-1288 | A restore keeps the revocations in related clusters' objects, and a trim there deletes those. Found by reading. | It also reads the checkpoint of each cluster that has deleted objects. |
| wrong-1289 | A Kafka fetch loaded a partition's start and then the log's. A trim between the two loads moved its scan past records without an error. Found by reading. | It takes both from one load. A stress test finds the old code's race in 9 of 10 runs. |
| hang-1401 | A restore failed if another cluster in the archive had been trimmed before its first upload, because the search for revocations asked for that cluster's first batch. Found in a second reading. | Such a cluster counts as related. |

The read-ahead also checked its memory before it released its lock, so two replays could exceed the limit by a chunk. That made a test fail under the race detector.

## Options

- **Telling the clone from the original** is impossible from the archive, so both stop deleting, and the operator releases one history. That release names the history's
  last object, and so ends when the clone uploads again. If the original has uploaded nothing since it was cloned, no evidence exists, and the clone still deletes.
- **The check lists the cluster's objects twice,** with one bit for each. A `Listing` of seven years would take about a gigabyte. It runs only before a pass that would delete, and hourly while it fails.
- **Restoring a trimmed log to any offset** would need old checkpoints of the state, and a trim that the restore adds by itself, because such a state lacks the later trims. I documented the limit instead.
- **A summary's match for `after`** stayed, and was [later removed](../decisions/acknowledged-predecessors.md). It counts only beside the sender's statement that the predecessor was acknowledged, and under P1 that statement alone is proof.
  A restored cluster has another ID, which the client refuses. A wrong answer needs all voters back on old images, and a false match of one in ten million.

## Not reached

- The load was about 300 appends a second. No run had sharded runs, real S3, or the retention with wrong clocks on processes; only the simulator has those clocks.
- Kafka producers and running groups were not in the record. The kills followed the migration's first checkpoint, and none interrupted it.
- hang-1285 and hang-1286 are from the authors' notes, and have no case. Members of v0.3.0 cannot be in a trimmed cluster, because feature level 4 refuses them.
