# Conditional appends

## Problem

The log holds payments, and an application could not protect one. Four workers that read a payment and then refunded it did so twice for 200 of 200 payments, and a replaced billing writer still got 201.

## Where an event states its version

| Option | Verdict |
|---|---|
| A new event flag | Clients of v0.3.0 get stored batches, and reject unknown flags. |
| A reserved header | No format changes at all. But Kafka Streams copies headers to its output topics, where the header would have to be either refused or silently ignored. |
| Beside the payload, like the fence | The digest would not cover it, and readers would need the directory to show a version. |
| A list after the payload's topic runs | Chosen. Released clients stop before it, and digests and relays' tags already cover it. Its last byte, 255, ends no topic run, so an append without versions costs one comparison. |

A fence and a cursor move travel beside the payload instead. A new instance must be able to repeat its predecessor's append under its own epoch, and get the receipt.

## Checking at the position in the log

Epochs, cursors and topics change through control records, whose results only the state machine decides, after the commit.

| Option | Verdict |
|---|---|
| Read the applied state | An old epoch's append follows the new epoch's record in the log. The planted bug `epoch-starts-at-its-commit` is this. |
| Run a second, speculative state machine in the sequencer | It would repeat tickets, quotas and conditions of records. |
| Order no append while such a record is unapplied | A steady flow of cursor saves would starve all appends. |
| Hold only the appends that name the record's key | Chosen. The sequencer needs just the key and the batch's index. |

The same wait serves an append that loses to an uncommitted rival. Failing it at once would be wrong if a new leader dropped the rival.

Every failure takes a heartbeat round. That looked needless when the winner has committed. It is not: a deposed leader's state follows its successor's batches, which may hold the very append
that its own sequencer still thinks absent.

**Final failures.** A gateway normally reports a refusal only when all copies are answered. After a leader's death one never is, so every loser of a race would wait 5 s for `outcome_unknown`.
A passed version or epoch never holds again, so that failure ends the attempt at once, as a request ID conflict does, and has a tag against relays. A cursor can be rewound, so its conflict is not final.

**Appends without a condition.** The threads that receive blocks look up their topics, only if a versioned topic exists, and state how many such topics they knew. The set only grows,
so the sequencer compares one integer. It scans the payload itself only while a topic's creation is unapplied.

**The price:** a new leader now needs its replicated state before any append, because it cannot otherwise know which topics are versioned.

## Where the versions are

The first version kept all keys in the replicated state's memory and snapshot. Its 128 MiB were full after about a day of payments.

| Option | Verdict |
|---|---|
| Entries in the request ID index | A match must be confirmed in the log, which a trim deletes, so an exact table is needed anyway. It also gives no current version for `last=1` or a conflict's message. |
| An embedded database | Its files would bypass `vfs`, the simulator, the archive's checkpoints and the copy between voters. |
| Runs only in the archive | A trim works without an archive, and a key's only copy would be outside the voters. |
| Immutable runs that the snapshot names | Chosen. A machine and its runs are one unit, so restore, fork and the checkpointer pass them along, and damage has the remedy of a damaged state. |

Runs are sorted by hash, and a hash selects its page. That needs neither filters nor an index in memory, which at 10 bits a key would be 18 GB after ten years. Versions only rise, so runs need no order: the highest wins.
Voters merge when they like, so their snapshots differ in the list of runs. The archive merges only runs below 256 MiB, because no checkpoint is written during a merge.

The sequencer starts a lookup when an append arrives, and holds the append only if that is not done by the next batch. A result is void after any flush, because a newer version may have passed through memory meanwhile.

**Not done:** repairing one run from a peer instead of the whole state, and verifying the pages that a voter sends in a checkpoint (the receiver does, and the sender's scrub finds the damage).

## Epochs

An epoch is the index of the batch that started it. A counter would need a read and a compare-and-set, and would repeat after a deletion.

The first simulator run found one wrong answer: an epoch whose record had committed, but which the leader had not applied, was refused as "never started". Such an append now waits too.
