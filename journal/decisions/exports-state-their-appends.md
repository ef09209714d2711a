# Exports state the size of each append, and copies name Kafka records by index

## A part of an append (wrong-32)

An export of v0.2.0 that was cut after two of four events equals the whole export of an append of two. v0.3.0 marked only appends of several events, so its other lines look the same.
No import can tell them apart. Each line now has `append_count`, and a line with an `offset` and without it needs `--allow-partial-appends`. Lines that a person writes have no offset, and need nothing.
We rejected trusting a file once one line has the field, because files are concatenated. As a side effect, an import from `tail` no longer holds an event until the next line.

## A Kafka record that is resent after a restore (wrong-262)

The copy's ID had the source's offset, which the resent batch does not keep. [Two fixes had failed](../bugs/wrong-262-second-copy-repeats-resent-record.md).

| Option | Verdict |
|---|---|
| Record source clusters in the destination, and ask for a flag when a restored one appears | It only announces the duplicates. The user has no way to avoid them. |
| `kafka/NAME#INDEX`, after a lookup of `kafka/NAME@OFFSET` | Chosen. It had failed for three reasons, which no longer hold. |

- *Lines without an index were dropped as duplicates.* They now need the flag above, and keep the old form unless the new one exists.
- *The command of v0.2.0 stored everything again.* It can no longer connect. That of v0.3.0 still would, which the upgrade step says.
- *One lookup at a time took 56 s for 20,000 records.* A batch's IDs follow from its first line, so 256 lookups now run at once. Those records took 3.8, 5.8 and 8.8 s in three runs on CPUs that other tests shared.
  The command of v0.3.0, which makes no such lookup, took 0.1 to 0.3 s for 15,000. Events with their own request IDs need no lookup, and are as fast as before.

  Two changes followed. An import into an empty log looks up only a form that it has itself stored, and lines are decoded up to 512 ahead, so that lookups overlap across batches. In seconds, on six CPUs:

  | 200-byte records | v0.3.0 | Before | Now | Now, into an empty log |
  |---|---|---|---|---|
  | 20,000 in batches of 500 | 0.28 | 3.8 | 3.2, 3.0 | 0.27 |
  | 2,000 in batches of 1 | 2.8 | 5.4 | 2.7, 2.7 | |

  Large batches into a used log remain 11 times slower. Each lookup is a quorum round, and a connection has 64 at a time. A request that looks up many IDs would remove that, and was not built.

The first version refused a resent record that followed its original in a concatenated file, as a gap in one append. A unit test found that.

What remains involves the older form: a record that v0.3.0's command copied before the restore, and a copy of a copy that meets the other form in a third cluster. Neither has both the index and the offset.
