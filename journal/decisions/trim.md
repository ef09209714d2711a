# Trims, retention and deletion

**Problem.** Nothing could be deleted. Ten years of the brief's volume are 480 TB, and a bucket's lifecycle rule made the whole backup unusable, because the replicated state was rebuilt from batch 1.
Deleting is also the only operation that cannot be undone, so each choice below prefers a late deletion to an early one.

## Where the cursor check runs

| Option | Result |
|---|---|
| The leader checks, and then writes an unconditional record | Every member could read the start from the batch. But a cursor that is created between the check and the commit is acknowledged and then passed. |
| **The replicated state decides the record** | No such race. Followers and gateways have no state, so they must be told the result. |

The first version stopped at every cursor below the target. A Kafka group never moves the cursor of an idle partition, so one idle partition would have stopped a retention for ever.
Passing such a cursor is not enough either: its consumer would get `OFFSET_OUT_OF_RANGE` after the partition's next record, and with `auto.offset.reset=latest` skip that record.
Moving the cursor in the trim fails because running consumers commit their old position again. So each partition keeps the end of its trimmed records, which is Kafka's earliest offset and the bound of the cursor check.

## How members learn the start

| Option | Result |
|---|---|
| Sources refuse fetches below the start | A gateway's shared fetches would show trimmed events for 2 s more |
| A state call beside each read | Doubles the leader's messages for reads on gateways |
| **The leader's confirmation has the start** | No more messages, and exact for leader reads. A follower that sees a trim record confirms once more, instead of waiting up to 1 s. |

A voter uses a trim of its state only after it has compared that state's position with its own committed log, because the checkpoint file may come from a copy of the cluster.

## Clocks

A credit that grows by two days for each day of uptime was the first idea. Unbounded, a year of credit lets one clock step delete two years. Bounded, it never crosses an idle month.
The ledger instead holds the time that the retention has reached, which advances by at most twice the uptime toward the agreed time minus the retention. Nothing accumulates.
Letting it jump to the oldest remaining event at each step looked harmless, but removes one batch at each step: 144 days of a log with one batch a day, in one day. It jumps only once, when the retention is set.

The same leak came back through the trim's own timestamp, found by reading: the trim ended with the batch before the first kept event, often one of the ledger's own, so it crossed each idle period. It now ends with a batch of events.

The grace period uses the same uptime. A tick counts at most 2 s, so a suspended machine adds nothing.

## Deletion

Walking the catalog would delete exactly the log's objects, but finding the oldest needs the indexes of later ones, which an interrupted pass may have deleted. It would also leave the unused objects of competing uploaders, which hold the same events.
A listing needs no progress record. It costs 15,000 requests for ten years, at most 32 times in a grace period.

A child that registers with its parent would be cheaper than reading all manifests, but clusters that v0.3.0 restored never register. A release names the manifest's update time, so that it ends when the cluster runs again.

Trimmed segments are still verified in the archive before their removal until the grace period ends. Skipping that was wrong: the next checkpoint and any restore before it replay those batches.

## Clients

- A v0.3.0 client reads its last event again on each connection, and continues without it only after an archive failure. It gets that error for exactly that read.
- A `Producer` names its last append in `after` even when that was acknowledged long ago. On a trimmed log, the member drops `after` if the chain position says so. Dropping it always loses the check against a log that was rolled back, which we [later accepted](acknowledged-predecessors.md).
- franz-go, told `OFFSET_OUT_OF_RANGE` by a follower without a log start offset, took its offset to be beyond the end and reset itself to 0. The refusal now has the start.
- The run of the key index that holds the start cannot be rebuilt, and a partial one has the same name as the whole one that a rehearsal still needs. It stays in memory.

## Tests

The simulator runs 60 seeds of 4,000 steps with the real state machine and rules, with crashes, delayed records, clock steps, forks and clusters without manifests. Twelve planted bugs cover its rules.
Another test fails the real deleter at each of its calls to the store.
