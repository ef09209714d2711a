# Splitting large types

## Problem

Files are small, at most 377 lines, but some types have methods in dozens of them. Any of those methods can change any field.

| Type | Methods | Lines | Files | Fields | Separated |
|---|---|---|---|---|---|
| `raft.Replica` | 255 | 2,370 | 33 | 28 | |
| `swim.Node` | 132 | 1,441 | 19 | 32 | |
| `kafkaapi.connection` | 91 | 1,524 | 32 | 36 | |
| `forward.Forwarder` | 87 | 851 | 12 | 31 | |
| `feed.Log` | 80 | 984 | 16 | 23 | `fetchServer`, `pageReader`, `sourceExclusions` |
| `archive.Archiver` | 77 | 1,064 | 23 | 18 | `SuccessorTracker`, `repairer` |
| `dedup.Index` | 70 | 933 | 19 | 32 | |
| `client.Client` | 65 | 652 | 15 | 11 | |
| `transport.Conn` | 60 | 513 | 16 | 16 | |
| `voter.consensus` | 59 | 739 | 23 | 29 | |
| `voterstore.Store` | 55 | 711 | 9 | 12 | `stagingDirectory` |

## Choice

For each file with at least four methods of such a type, a script listed the fields and the other files' methods that they use. A group became a type if it had state of its own and needed few others.

Of `Replica`'s files only two need fewer than ten, and neither has a job of its own. `Forwarder` has none. A type for recovery or replication would hold a pointer to the whole replica, and so would separate nothing.
That split needs a new design, and remains open, as do `swim.Node` and `kafkaapi.connection`.

Five files with several jobs were divided without a change of code: the client's servers, sessions and connections, the archive's checkpoints, and the repair of segments.

## Repeated code

A search for six or more equal lines in the product, without imports and constants, found two pieces of logic that are now written once: the commands' lookup of the leader, and HTTP's queries that return a document.
The rest are lists of fields or flags, the examples' set-up, short preambles, and the [client's declarations](client-public-types.md). The pattern of a partition's cursor name is in both `logstate` and `api/kafka/state`.
