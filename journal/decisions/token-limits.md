# Limits of tokens, and owners of cursors

## Problem

Scopes covered the whole log. A depot's token could take the request ID `settle/inv-9` for ever, and the analytics token could delete billing's cursor.

## Where limits live

| Option | Result |
|---|---|
| In the replicated list of tokens | Limits could change without a new token. But v0.1.0 would accept the token and ignore them, and 630 members would hold the limits of 9,000 tokens. |
| **Signed into the token, under a new version byte** | v0.1.0 refuses the token as malformed. A token without limits keeps version 1, and so works during an upgrade. |

A rotation means new tokens, and retyping flags is how a limit gets lost, so `token renew` copies them from the list.

A depot's entry in that list grew from about 95 to 122 bytes. 9,000 of them exceeded the quota of 1 MiB, and the 18,000 of a rotation had never fitted. The quota is now 4 MiB.
The full state then exceeds the 8 MiB of a frame, so the uplink, which carries snapshots, allows 16 MiB. Fetching in chunks would have needed the leader to keep a snapshot between calls.

## Reads

A read without a topic could be narrowed to the token's topics. A reader of the whole log would then get gaps with no error, so it is refused instead.

Two internal requests of the Go client broke under that rule. Both verify a server's history on each new connection:

- It reads its last batch, unfiltered. A batch mixes topics, so a limited token now gets only the batch's tip. The same answer serves lookups by time. `Client.Read` turns it into an error,
  because `read --limit 1` would otherwise print nothing and succeed.
- It looks up its last append. The request ID index has no topics, so a lookup with a limited token reads the batch. After a gateway's failure, each of its depots would have waited for such a read, perhaps
  from the archive. The client now states the offset that it expects, and a match needs no check. This lets a token confirm a guessed pair of request ID and offset, which shows no content.

The check of an append takes 75 ns with all limits and allocates nothing (`go test ./internal/base/auth -bench AuthorizeAppend`, on a loaded machine).

## Owners

A write has one condition, and Kafka's commits use it for the group's generation.

| Option | Result |
|---|---|
| The state machine checks the owner | No further round trip, but new formats for control records, verdicts and snapshots. Not built. |
| **Read the owner after the ticket is issued** | A write is already refused if its key changed after its ticket, so the check is atomic with no new rule. It costs one leader read, and only in a cluster with credentials. |

With TLS and this read, a save through a gateway took 3.9 to 4.8 ms in three runs, against 3.2 to 3.4 ms with neither. A reader saves about once a second, so the simpler design stays.

A Kafka group has a cursor for each partition. With an owner for each, an admin's reset of the offsets would own the partitions that had none yet, and lock the application out of its group.
A new cursor therefore takes the owner of its group's other cursors. Two names that make a group's first commits at the same moment can still split it, and `set-owner` repairs that.

A cursor of v0.1.0 could belong to whoever moves it first. Two applications that share one would then break at a moment that nobody chose, so it stays without an owner until an admin sets one.
