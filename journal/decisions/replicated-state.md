# Replicated state

Cursors, archive records and tokens need the log's durability, and must take no event offset. Members resend
after every failover, and a paused process can deliver a request seconds late, so a plain "set key" record is not enough.

## Making a write take effect once

| Option | Verdict |
|---|---|
| An append with a request ID and no events | Not built. The index maps IDs to offsets, and would keep one ID for every cursor save forever. It also lets an abandoned write overwrite a later one. |
| A base index alone: skip the write if the key changed after it, and report success | Not built. It is linearizable for plain writes, and wrong with compare-and-set. If Put(x) is skipped because a concurrent CAS(v to y) won, both succeed and the value is y, which neither order explains. |
| A nonce and a base index, with the last 16,384 results retained | Chosen. The nonce tells "my first copy won" from "another write won", so the loser can retry. |

A ticket older than the retained results gets `outcome_unknown` and is never applied.

The Go client fetches the ticket itself, for one more round trip. If the gateway did, a paused gateway would resume, issue a
current ticket for an old request and move the cursor backward. HTTP clients have only `if_version` against that.

Deleted keys need a modification index too. The first version had one index for all deletions. A quota test then failed, because
any deletion made every concurrent creation retry, which a steady deleter could do without end. There are now 256, by key hash.

## Control batches

Records have batches of their own, one uncommitted at a time, so the append path and compression do not know about them.

When the encoder was split into drafts, the directory length came to cover the records, and their bytes parsed as request
IDs. The unit tests and the linearizability test on real processes passed. The simulator's checker failed within a few simulated
seconds, on an append that nobody had sent.

Three planted bugs (no base index check, no nonce check, no deletion index) each fail by seed 4.

## Checkpoints

A checkpoint costs two syncs on the log's disk, so one is written for each 256 MiB of log and not on a timer. Appends never wait for
the replay. Without a checkpoint a voter would read the whole history, so one that is far behind copies the leader's snapshot.
The quotas keep that within one frame.

## Cost

`go test ./internal/testing/e2e -run '^$' -bench CursorSave -benchtime 700ms`; five voters on one disk of a quiet 32-core machine; three runs.

| Clients | Time of one save | Saves a second |
|---|---|---|
| 1 | 1.9 to 2.3 ms | 440 to 530 |
| 64 | 4.3 to 4.7 ms | 13,600 to 14,900 |
