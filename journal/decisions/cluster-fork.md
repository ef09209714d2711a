# Forking a cluster

## The problem

With directory IDs and replicated assignments, copied directories and voters that all have new addresses never elect a leader. That is the intent, but staging copies,
drills, a move of a single voter, and five directories that fail the directory check after a change of file system all need a way forward that loses nothing.

## Options

| Option | Verdict |
|---|---|
| `restore` from the directories | It works offline, but rewrites the whole log, reads the archive, and needs the result copied to five hosts. |
| Run the bootstrap over the existing logs | The bootstrap hashes the log's end, so the logs must first be equal. That needs a way to copy batches between voters that have no cluster, which is a second recovery protocol. |
| Bootstrap without that hash, and elect at once | A majority of lagging copies could elect a leader that truncates another copy's committed batches. |
| Give each directory the new ID, and recover as after a power cut | Chosen |

A recovery without a verified voter already needs the answers of all voters, and makes each copy the most up-to-date log before it votes. So the fork only writes a
`HardState` with the new ID, a fresh vector and no recorded loss. It adds ten lines to the protocol, and no message.

## Details

- The CLI draws the ID, so that the voters need not agree on one. A repeat finds the order in the status of any voter that has it, and continues with that ID.
  Concurrent commands draw different IDs, so each sends its order to the first voter before the others, and that voter decides.
- A voter stores the order in the file `fork`, restarts within its process, and rewrites the segment headers, the checkpoint and last the state before it opens its store. A crash
  repeats those steps. A repeat also rewrites a header that already has the new ID, because a killed process may not have synced it. The file stays until the lineage is committed.
- A completed fork is reported only by the processes that took the order. If it were durable, a drill on a clone of a once-forked production would print production's ID, and look done.
- A voter refuses while it is verified, and not merely while it has a leader. Otherwise every election would be an opportunity to fork production by mistake.
- The CLI follows `--voters` of the copies. The usual report follows gossip and the assignments, which in a copy lead to production, and it prefers a ready voter to its namesake.
- A majority must have a log without known loss. The others may be empty, and join as wiped voters.
- The rewrite of the headers is in place, so a backup that was made of hard links to the segments changed with them, until [the audit](../bugs/audit-of-restore.md) had such segments copied first. Accepting an ancestor's ID in the headers would have avoided that,
  but needs the lineage in recovery, `verify` and `restore`.
