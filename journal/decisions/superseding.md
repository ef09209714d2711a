# Superseding, and followers as sources

## The problem

A model-labelled trial of a failover to another site, by the documents alone, lost 50,920 events of which a follower there had all but 12. `restore` refused the follower's
directory, and the documents said to empty it (loss-666). When the old site returned, both clusters acknowledged appends, and stored one request ID with different bytes (wrong-660).

## Followers

A cache has only committed batches, in the format of the log, and the merge of `restore` already accepts a batch only if it continues the checksum chain. So a follower needed
no rule of its own: its holes are gaps like any other, and its batches count as proven. It differs in one way, which is that it states nothing about the end of the log.

With 2,000 appends a second, failing uploads and all voters killed, the archive had 4,230 events. With two followers, one of which had a hole, the restored log had 15,716,
and so had the old voters.

## The record

The successor's leader writes `PARENT/successors/ID` in the archive, and the parent's voters list that directory.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the successor keeps its purpose | In the replicated state, written by the last batch of `restore` | The file `restored`. A replaced voter lacks it, and could be the leader while the archive is down. |
| A fork inherits that state | The lineage names the cluster that it belongs to | Nothing. A rehearsal forked from a successor would have superseded the grandparent again. |
| The record's key | One for each successor | One fixed key, which a read finds more cheaply than a listing. A drill's record would overwrite a real one, and one `cluster resume` would clear both. |
| The parent's memory | It commits what it found | Only the archive. A restart during an outage would accept appends again. |
| The first look after a start | Delays the start, by at most 3 s | Refusing appends until it ends, which would fail them whenever the archive hangs |
| The error | A new code, `superseded` | `no_quorum`. Gateways take that for a wrong route, resend until the deadline, and replace the explanation with their own. |
| Uploads of the parent | Continue | Stopping them. Its last events are the ones that the failover lost. |

## A wrong flag in a drill

`--supersede` is refused while a voter of the parent answers, or while its manifest advances. A drill usually cannot reach production's voters, and an idle cluster uploads nothing,
so neither sign would show. The leader therefore rewrites the manifest at each interval, at most once a second and at least once a minute: 43,000 requests a month by default.
`restore` and `cluster create` watch it for one interval and 3 s, less its age. In a real disaster that time has passed, so they do not wait.

A TCP connection alone does not count as an answer, because new voters may already wait at the old addresses. The probe asks for the cluster ID.

`cluster create` first read the purpose from the replicated state. With a damaged checkpoint, that state is rebuilt only up to the last commit, and so lacks the last batch of `restore`:
the command then refused the parent's archive, depending on timing. It now reads that batch itself.

## A revocation between the restore and the creation

`cluster create` compared only offsets, and a revocation has none (wrong-982). Comparing indexes alone would refuse after an election, a cursor save or the parent's own archive
record. So the lineage has the last index that `restore` searched, and `cluster create` reads the parent's later objects and refuses only if one revokes a token.
The first version skipped denied and lost objects silently (wrong-1040), so it now also refuses unless it has read every later batch.
Rejected: having the first leader commit those revocations. The token would be valid until that commit, unless every member's readiness waited for the archive.

## Two successors at once

The store has no conditional write, so two successors can both pass the check of `cluster create` (wrong-983). The leader of each now lists its parent's records at each interval,
and before it writes its own. If a sibling precedes it, it writes the record that this sibling supersedes it, and the existing refusal and `cluster resume` do the rest.

- A cluster that finds a sibling's record before it has written its own yields, and writes none. With only the order of IDs, a site that died just after its creation could
  return months later and stop production.
- Of two with records, the lower ID continues.
- No cluster writes a record against a sibling: a restarted first successor cannot know that the second has superseded it on purpose.
- Siblings in the lineage, and those that the parent or the cluster itself has overridden, do not count.

The one that yields can acknowledge appends for up to one interval.

## A parent without a manifest

An idle cluster of v0.3.0 writes nothing to its archive, and its registrations have no addresses, so no check can tell it from a destroyed one (hang-985). `restore --supersede`
refuses there until the operator states it with `--attest-stopped`. Rejected:

- One more loss in the plan. The case passed, but such an archive needs `--accept-loss` anyway, so it stopped no one.
- Writing no record for such a parent, or ignoring records at the upgrade. After a real failover, old voters that return with the new release would acknowledge appends.

## What remains

Old voters that were only cut off, and cannot read the archive, keep acknowledging. No record can stop them without making every append depend on the archive. The pinned cluster ID keeps
members and clients of the new cluster away from them.

## The two seconds before the record is saved

`old_cluster_acknowledges_appends_after_restore` once saw an acknowledgement after its restart without the archive. It had stopped the old voters just after their first refusal, within the two seconds that the manual gives them to save it.
With an immediate stop, 1 of 6 runs failed, and that was the only one whose logs lacked the record. The case now waits for those two seconds. The window remains: such a cluster acts like one that has never read the archive.
