# Audit of creation, assignments, copies, forks and the upgrade

An independent audit of the mechanisms that replaced inferred identity, on real processes. The machine's load average was 100 to 550 throughout, so nothing here is a timing.

## What is promised

| Promise | Source |
|---|---|
| P1 to P5 hold through every assignment, while at most two of five disks are lost | `guarantees.md`, `safety.md` |
| Only `cluster create` and `cluster fork` make an ID, and no member chooses its cluster | `other-histories.md` |
| A copy at other addresses, or of files, elects no leader and acknowledges nothing | `other-histories.md`, `operations.md` |
| A fork has the most up-to-date log with its request IDs, leaves its parent alone, and completes when repeated | `staging-copy.md`, `moving-sites.md` |
| `voters assign` replaces, moves or renames a voter while appends continue, and completes when repeated | `operations.md` |
| A wiped voter recovers by itself, from one current address, also after a power cut | `operations.md`, `guarantees.md` |
| v0.3.0 upgrades in any order, and can return until the level rises. Every release's directories open. | `upgrades.md` |

## What was run

| Subject | Amount | Result |
|---|---|---|
| `cluster create` by 1 to 3 concurrent commands, with kills, reboots and wipes within 300 ms of the order; 1, 3 and 5 voters | 40 clusters | One ID each |
| `cluster fork` of copies and clones that were taken at different times from a loaded cluster, with removed segments and empty voters. Voters and the command were killed. | 9 forks of 5 voters, and 12 of 3 after the fixes | No loss; hang-806 |
| Copies of v0.1.0, v0.2.0 and v0.3.0 at new addresses, with 1 and 5 voters | 6 | None acknowledged; each forked and reached level 4 |
| A stop and upgrade from v0.1.0 and v0.2.0, with two wipes | 2 | No loss |
| Rolling upgrades under appends, with wipes, rollbacks, file copies, returns to v0.3.0, and power cuts, also within 200 ms of the rise | 20 clusters of 3 or 5 | No loss, no hang |
| `random_assignments.py`: each assignment interrupted by a kill or a power cut, under `programs/load` | 4 complete runs of 120 s after the fixes, two of them with 3 voters and TLS | No broken promise. The run before the fixes found hang-801. |
| Host names whose IP addresses are shuffled in a power cut with a wipe, after each of five renames | 5 rounds | No loss |
| 26 power cuts in a row, the last with a wipe and the oldest image; a restore, two forks and two wipes after each | 1 each | No loss |

## Finds

Each has a case that fails on the audited program, and passes with `CONTROL=1`.

| Bug | What happened | Cause | Fix |
|---|---|---|---|
| loss-802 | A wiped voter joined another cluster that once had its name and address, and acknowledged an append there. | An empty voter dialed the addresses that any peer stated, also one that `--voters` does not name. | The statement must come with the pinned ID or an invitation, or from a dialed owner of a slot. |
| hang-803, hang-809 | One misplaced directory, or one reused address in `--voters`, led a wiped voter into another cluster. | The same. One statement supplied the majority that joining requires. | The same, and that cluster must have a slot for this process. |
| hang-801 | A renamed voter exited at every start. | The check of `--name` and `--voters` trusted the names in a checkpoint, which may be absent or old. | It ignores the name of a slot whose generation is newer than the checkpoint. |
| hang-807 | The documented rename in place never completed if the voter had missed a batch. | With its marker the voter is verified and copies nothing. The leader waited for the copy. | The owner itself needs no copy. |
| hang-808 | Commands for all five slots caused 506 elections in 30 s, and all failed. | Each leader transferred as soon as the command for its own slot reached it. | It transfers only to a voter without a request. The same commands take one election. |
| hang-800 | Concurrent forks split the voters between two IDs for ever. | Each command sent its own ID to all voters at once. | The first voter decides. |
| hang-804 | A voter that had missed the renames of all its peers refused them. | Only their messages could tell it the new names. | It accepts a name with a higher generation from the handshake. |
| hang-805 | A former owner with its marker could not be assigned again after all its peers had moved. | A verified process ignored invitations. | One with a higher generation of its slot is merged. |
| hang-806 | An empty voter with `--await-fork` stopped serving in the finished fork. | It restarts within its process to install a checkpoint, and was then held. | Only a process's first start can hold it. |

All but hang-805 and hang-807 are in the server or the CLI, which the model and the simulator do not run.

The fix of loss-802 has a cost. A wiped voter whose `--voters` has no current address used to be found by its peers, and now waits. Its inputs equal those of the captured voter,
so its status names the cluster that dials it, and asks for an address or the ID.

## Not changed

- After a rollback to an image of v0.3.0, `voters list` keeps the slot's earlier directory ID. The image has none, so it recovers as a block-level image does, within its generation.
- A voter whose host dies during the upgrade cannot be assigned, because the level needs all voters. A replacement that runs v0.3.0 works, with two and with four voters upgraded. `upgrades.md` now says so.
- From the code only: `cluster fork` refuses a majority with known rollbacks only until those voters restart. The printed end offset is still true.

## A wrong test

One run with three voters reported a stuck reader. A tail of `programs/load` follows its member by name, and that voter had been renamed, so it kept dialing the stopped process.
Such a tail now takes another member, and the same seed passes.

## Second check of the fixes

An auditor who wrote none of them read the fixes of this audit, of [restores](audit-of-restore.md) and of [recovery](audit-of-recovery.md), and tried to break them on real processes.
Each find has a case that fails on the audited program, and passes with `CONTROL=1`.

| Bug | What happened | State |
|---|---|---|
| loss-984 | During `cluster create`, a new voter at the reused address of a running cluster's voter joined that cluster, and acknowledged an append there. The fix of loss-802 had closed the server's path, but the replica also took the addresses that any cluster stated while its own ID was provisional. That case had paused the old cluster during the creation. | Fixed: the end of the bootstrap discards stated addresses, and later ones need the voter's own ID. |
| loss-980 | In the wait for an image beside an attested majority, the three outdated voters offered an attestation, which replaced five acknowledged events. | Fixed; see the audit of recovery |
| wrong-981 | If that image was a known loss, no warning named the remedy. | Fixed there too |
| wrong-982 | The check of loss-865 compares offsets, so it misses a token revocation without a later event. | Open. A comparison of indexes would refuse after every election of the old cluster. |
| wrong-983 | Two successors that are created at the same moment both keep acknowledging appends. | Open. A later tie-break could stop the one that is in use. |
| hang-985 | A drill with `--supersede` is not refused beside a running v0.3.0, which refuses appends after its upgrade. | Open. An idle v0.3.0 writes nothing to the archive. |

These held:

- Concurrent commands that change the zone of every slot in place, twice under appends, with three and five voters. They took two elections.
- Swapped directories of v0.2.0 and v0.3.0 are still refused, although `checkFlags` trusts fewer names.
- Two voters return from images of v0.3.0 after a power cut at level 4, and one of them then moves. No event was lost. The outdated directory ID in `voters list` lasts until the slot's next assignment, and blocked neither step.

Two changes to fault tests were read. The pinned tail keeps its member while that name exists, and all its checks. The simulator's wipe while healing needs an attested epoch without witnesses,
a voter that states the remedy, and a disk that is already lost, so it hides no loss and no other wait. The fixes of hang-800, hang-804, hang-806, loss-860, loss-861, wrong-863 and wrong-864 were only read.

## Not reached

Dropped unsynced writes during a fork or an assignment, Kubernetes, IPv6, full disks during an assignment, and clones of a cluster that run during its upgrade.
Two cases that run a voter under `strace` timed out at this load, before and after the fixes alike.
