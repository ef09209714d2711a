# Abandoned cursors and random group IDs

## Problem

An application that starts each Kafka consumer with a random group ID left 10,000 cursors. Every new group's commit was then refused, which a
client with automatic commits only logs, and the group started from its reset position each time. No status said so.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Evict the least recently written cursor | A monthly job looks abandoned. It would return to `auto.offset.reset=latest` and skip events silently. |
| Expire after 7 days, as Kafka does | The same loss, against a documented promise. One start a minute still fills the quota. |
| Evict, and keep a Bloom filter of the names to refuse them later | Random names saturate the filter, which then refuses new groups. |
| Only raise the limit | A snapshot must fit one 8 MiB frame, so this gains a factor of five once. |
| A quota for each name pattern, within a larger total | Chosen. Nothing saved is lost, and the application blocks only groups that are named like its own. |

A pattern has the old quota, so every state of the first release is valid, and the total rises only at feature level 2. IDs that the pattern does not
recognize, such as ten random letters, are bounded only by the total. The warning and `cursors prune` cover that. Pruning selects by position, because a
cursor stores no time, and an abandoned one falls behind by itself.
