# The audit trail is part of the replicated state, and refuses floods

## Problem

No member recorded who revoked a token, rewound a cursor or trimmed the log. For a log of payments, a record must commit with its change, name a verified actor,
outlast trims and restores, take no offset, and withstand a holder of a token who wants to erase it. The options below were reasoned, not built.

## Where an entry lives

| Option | Verdict |
|---|---|
| Events in a reserved topic | Rejected. They take offsets, reach every reader of the whole log, are refused on a full disk, and a trim removes them. |
| A second control record beside the change | Rejected. The two have separate verdicts, so a refused change could leave an entry. |
| A note in the change's record, found by a scan of the log | Rejected. The log does not say whether a record took effect, the scan needs the archive, and a trim removes its own history. |
| That note, which the state machine copies into a bounded trail when the record takes effect | Chosen. Snapshots, checkpoints and restores carry it without new code, and tickets make it exactly once. |

The byte that said whether a record has a value became a set of flags. Members send the note only at feature level 4. Clients never decode control records,
and the case `released_client_outlasts_trim` tails a log with such a record with the client of v0.3.0.

## A bounded trail and a flood

| Option | How a flood defeats it |
|---|---|
| One ring | Any token with the `read` scope erases everything by setting its own cursor. |
| Remove from the largest group of token and action | The token deletes one important cursor, and then 60,000 of its own. |
| Count the excess instead of storing it | The token floods first, and acts afterwards. |
| Protect entries for a period, and refuse a change without room | Chosen. It cannot erase, but it can deny, so the rest of the design limits that. |

- A token may use a fixed part of what the others leave, so one token cannot block another, and no table of tokens is needed. Shares are by ID, because operators share the name `admin`.
  Many tokens together can still fill a pool: after n flooders 0.8^n of the applications' pool is left, and 0.25^n of an admins' pool.
- Pools separate rare changes from bulk ones. A prune of 50,000 cursors must not block a change of the retention.
- The remedy is more space, not a shorter protection, which would be a way to erase. Doubling is exempt, or lowering the size below the usage would lock the setting for a year.
  Exempting every increase would have allowed 131,000 unrefusable entries.
- A cluster without credentials has nothing to protect, and a refusal would break programs that worked with v0.3.0. Its entries form a plain ring. Gateways with credentials may not write to that ring.
- A writer's restart by its owner stays out. A crash loop would otherwise use up the share, and keep billing down for a week after the fix.

An unbounded trail in files, like the keys of versioned topics, would need no refusal. It would let a token fill the voters' disks with data that no trim removes.

## A set cursor and a saved one

The protocol had one write for both. A flag from the client alone would let a client avoid the entry, so the member also infers one from a backward move or a token other than the owner.
With credentials it already reads the cursor for its owner, and the ticket refuses the write if the cursor changes after that read, so a save costs nothing more.
Without credentials the inference would add a leader read to every save, and is omitted. An owner that skips events by a forward save cannot be told from one that processed them.

## Orders that are no write

An attestation is what lets a cluster commit again, so its entry cannot commit first. The voter syncs the order to a file, acts, and commits the entry later. A key holds the ID of the slot's
last recorded order, so a crash between the commit and the file's removal repeats nothing. A fork uses the same file. A transfer of leadership has a working log, so its order commits first.

## Sizes and times

One run on a heavily loaded machine, with 3 voters and TLS on loopback, so the times are upper bounds. 64 goroutines with one admin token set cursors until the refusal, which came after 50,801 entries in 12.7 s.
The checkpoint then had 5.0 MB. A transfer of leadership and a token's listing still worked.

| Read | Empty trail | 50,801 entries |
|---|---|---|
| `quorlog audit` | 39 ms | 1.5 s, or 0.9 s with `--json` |
| `quorlog audit --since 2s`, without a match | | 25 ms |
| `GET /v1/audit` with a new TLS connection, 1,000 entries | | 30 ms |
| The same for the newest 100 | | 14 ms |
