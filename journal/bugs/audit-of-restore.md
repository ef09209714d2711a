# Audit of manifests, backups, restores and superseding

An auditor who wrote none of it read the code of [stated restores](../decisions/stated-restore.md), [superseding](../decisions/superseding.md) and the archive's part of [forks](../decisions/cluster-fork.md),
and ran the unchanged programs as separate processes. Each find has a case that fails on those programs, passes on them with `CONTROL=1`, and passes after the fix.
The auditor also wrote the fixes, so they have had no second reader.

## Promises and results

| Promise | Check | Result |
|---|---|---|
| No tool calls a copy complete without proof | `backup` and `restore` killed at 7 and 8 of their syncs; a `cp -al` copy; a btrfs block that returns EIO, backed up once and twice | loss-860, wrong-864 |
| A fork leaves its source alone | A fork of a `cp -al` copy, also killed at six points | loss-860 |
| A successor drops nothing that the archive shows, unless the operator accepts it | A fork of old backups; old voters that return before `cluster create` | loss-861, loss-865 |
| A revoked token stays revoked | The same fork, after only a revocation; revocations beside a running copy | loss-861 |
| Two sites do not both acknowledge | A parent that is cut off and alive, with HTTP and Kafka producers; kills without the archive; three kinds of second successor | wrong-862, wrong-863 |
| A drill does not end production | Reading, the existing cases, and rehearsals beside a running successor | Held |
| Every release's data opens whole | v0.1.0, v0.2.0 and v0.3.0 killed at 1,000 appends a second with removed segments. Each archive was restored with a voter, a backup and a follower, then forked, and the fork restored: 4,979 to 6,816 events each. | Held |
| A voter deletes only what the archive has | Reading, and planted bugs | Held |

## Finds

- **loss-860.** A hard link keeps the inode number and birth time of `directory-id`, so a `cp -al` copy passed for the original, and `verify` called it complete. Its fork
  overwrote the original's state files, `synced` and segment headers. The ID file now also has the directory's inode number, which counts only while the file has
  several links, because overlayfs does not keep it. `vfs.OpenUnshared` copies a linked file before the first write. Rejected: copying every linked file at each start, which doubles the
  disk of anyone with such a snapshot; and doing it in every `OpenReadWrite`, which would leave an open writer on the old inode.
- **loss-861.** `cluster fork --supersede` of old backups kept 1 of 21 archived events, and accepted a revoked token. A fork reads no object, so it now refuses if the parent's manifest
  or listing ends later. It compares indexes too, because a revocation has no offset. It has no override, since `restore` does the job.
- **loss-865.** If the old voters return after the restore, `cluster create` says to stop them. That uploads their new events, and the repeated command superseded them without a word.
  The lineage now has the highest end that the plan showed, and `cluster create` needs `--accept-loss` beyond it. Comparing indexes would also refuse after a mere election, and
  a restore can take hours, so a revocation without any event is still not noticed here.
- **wrong-862.** Nothing related two successors of one parent, so both acknowledged appends for ever. `restore --supersede` now puts the earlier successors in the lineage,
  and the new cluster supersedes them too. `cluster create` and `cluster fork` refuse a successor that the lineage lacks. Rejected: each leader listing its siblings, because
  a restarted first successor would then supersede the second.
- **wrong-863.** The successor's record was in the log but in no checkpoint. After a kill without the archive, the voter led before it had replayed that far, and acknowledged 31 appends.
  Two earlier versions of the case passed, because their log replayed faster than the election; it needs 200 MB. Each change of those records now requests a checkpoint.
  Rejected: holding appends until the state is current, which would slow every failover.
- **wrong-864.** A backup of a backup lost the note of unreadable blocks, so `verify` called it complete with end offset 15 of 21. `restore` still reported the loss. The manifest now inherits the damage.

## Planted bugs

There are 19, in `planted_restore_bugs_test.go`. One survived at first: no test made the leader's own update write a manifest to a store that only one voter had.

## Second reading of the replaced tests

| Test | Weakness | Change |
|---|---|---|
| `TestVerifySeparatesALaggingLogFromAnIncompleteCopy` | `restore` reports a gap for the intact shapes too, so that assertion separated nothing. | Beside a complete peer, only a lagging log may restore without `--accept-loss`. |
| `verify_accepts_zero_filled_tail` | Exit code 3 passed for every plain copy. | After a clean stop it must be 1. |
| `members_do_not_join_a_copy` | It ran no Kafka producer. | It does. |
| `commands_use_voter_of_copy` | Its token revocation had no successor. | It is back, beside a copy and beside a fork. |
| `copy_of_voters_changes_no_restore` | It dropped the copy with two empty voters. | It has one. |
| `go_client_tails_copy_after_append` | It dropped the client without a cluster ID. | It runs both. |

The other replacements ask their questions as strictly, with one exception by design: every directory of v0.2.0 is `unknown`, so `lib_partial_previous_release` passes for a whole one too,
and a missing last segment is no longer named from its sparse index file. The unit tests that were deleted with their mechanisms were not compared line by line.

## What remains

- Two successors that are created within the moment before either writes its record both run, until [one yields](../decisions/superseding.md#two-successors-at-once).
- A cluster of v0.3.0 has no manifest, so a drill with `--supersede` and only its archive is refused only [until `--attest-stopped`](../decisions/superseding.md#a-parent-without-a-manifest). That cluster then refuses appends once it is upgraded, until `cluster resume`.
- A superseded cluster still accepts cursor writes and token revocations, which its successor does not get.
- Not reached: buckets, loads above 2,000 appends a second, power cuts during a backup, and five-voter clusters in the superseding cases.
