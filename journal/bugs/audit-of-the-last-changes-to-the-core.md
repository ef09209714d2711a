# hang-2120, and an audit of identity, history and the releases

An auditor who wrote none of the code read the product's changes after `b7675320`, outside the Kafka API, and ran the programs as separate processes. No event was lost or changed, and no answer was wrong.

## hang-2120: uncompressed appends starved a frame

**Found by** reading `25deb665`. It is fixed.

The leader moved the uncompressed appends among the first ready ones to the front, and estimated their number as 9/8 of a batch. With a backlog of them, they filled the batch alone.
The compressed appends that had waited longest were then displaced from every batch, until they expired, the backlog ended, or they were an eighth of a batch themselves.

The leader now counts bytes, as the batch does, and moves only appends that the next batch would have had anyway. `TestBacklogOfUncompressedAppendsDoesNotStarveAFrame` fails without that.
One attempt with real processes, slow disks and random payloads showed no starvation, so we do not know how often it occurred. The fix was not timed.

## The runs

Six HTTP clients appended, retried old request IDs and read. Their record was compared with the whole log: offsets, data, keys, topics, timestamps, and one event for each ID.
A power cut shut down an ext4 image without a flush. The scripts for the first four rows were not kept.

| Subject | Runs | Faults |
|---|---|---|
| Creation | 48 clusters | A power cut at the first ID, leader, receipt or assignment, some with a wiped disk or a second cut |
| The rolling upgrade from v0.3.0 | 5 | Power cuts after single upgrades, at the rise of the feature level and at the first checkpoint, and then a wiped voter |
| Trims, archived IDs, restores and forks | 4, each with a fork, a restore from the archive, and one with three voters' disks | Kills, power cuts, wiped disks and indexes, an empty mount over the archive, and killed commands |
| Data of the three releases | 2 each, after a stop and after a kill | None. Events, IDs, cursors, tokens, revocations and topics were intact, also in a restore of the old archive. v0.3.0's commands and load generator worked. |
| `random_assignments` | 8 seeds | Its own |
| `random_faults`, `random_power_cuts` | 5 seeds | Their own. Two used a build that overwrites each recycled buffer when it is released. |

After pauses of 1 to 5 s, a leader with a running majority appended at once, with a correct timestamp, also beside four voters of v0.3.0.
Among 19 members, a silent gateway was dead in every view after 3.9 to 5.0 s, also with the voters paused, and after about 10 s if it had paused before.

The read gate was only read. A ping still waits behind its connection's blocks while the leader's queue is full and draining.
