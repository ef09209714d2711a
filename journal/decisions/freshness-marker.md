# The freshness marker and atomic truncation

## Problem

SIGKILL at any point of a verified voter's write must leave a disk that covers the marker, and no rollback of a
completed write may. A commit may cost one small write to tmpfs and no second sync. The options below were compared by
reasoning, and the result is checked by `TestCrashAtEveryOperation`, which kills, cuts power and rolls back before every
modifying disk operation.

## The log counter

The counter must rise with every append and truncation, and be durable with them.

| Option | Verdict |
|---|---|
| Write it to the state files in each group | Two more syncs a commit |
| Store it in each record | A truncation that is not yet followed by an append lowers it |
| **A base in the state files, plus the last index** | Chosen: appends are free, and a truncation raises the base by more than it removes |

## Truncation

A truncation removes files and shortens one, and a half-done one looks like damage: the later records say that the
missing ones had been synced. Ordering the steps with a sync after each still leaves the partial page that `ftruncate`
zeroes. Copying the kept prefix to a new file is atomic, but costs up to 64 MiB of I/O during a failover.

So the state record carries `truncateFrom`. The steps are: lower the marker's tip, write the record, truncate, clear the
record, append. That is five more syncs (two for each state write), only on a voter whose tail conflicts. Only a
truncation into a sealed segment copies it. Batches of a write that are already stored are skipped, because removing
and rewriting them could lose acknowledged data in a crash that still counts as proven.

## Cases that are easy to miss

- A write that changes the cluster ID or the incarnation can be killed with either identity on the disk. The marker
  names both beforehand.
- A process killed between its sync and its marker update leaves more data than the marker covers. The next one can
  acknowledge that data without writing, so a proven open updates the marker.
- A voter that lost uncommitted batches to damage can become verified before any append removes the bytes. A covered
  marker therefore outranks damage beyond the marker's tip.
- Renaming a new state file needs space. The two copies are preallocated and overwritten in turn, so that a full disk
  does not prevent a vote. That holds on ext4 and XFS, and not on copy-on-write file systems.

## Planted bugs

| Removed guard | Caught by |
|---|---|
| `truncateFrom` at open; the second identity; the synced index in records; the sync after a trim | `TestCrashAtEveryOperation` |
| Skipping completed writes on a retry | `TestFullDiskIsRetriable` |
| The directory sync at open | `TestFailureAtEveryOperationIsPermanent` |
| The file sync at open; the page cache eviction at open | No random test; `TestOpenDoesNotTrustThePageCache` was written for them |
