# Two processes with one name, and directories from another history

## Problem

Random faults never broke v0.1.0, but operators' mistakes did. Each of these was reproduced with real processes:

- An empty process under a healthy voter's name retired that voter for good, and so did a cold copy of a `dev` directory on other ports.
- Three replacements that started together retired three voters before any had data. Five intact disks then formed no quorum.
- Two pods with one DNS name superseded each other for ever.
- A volume that moved to another host and back met its old marker, and was recorded as a lost disk. Three of those stopped the cluster.
- A directory that was restored from another cluster's archive adopted this cluster's ID, and other members read its events.

## Who owns a name

| Option | Verdict |
|---|---|
| The newest process wins, and the old one retires durably (v0.1.0) | Cannot tell a planned replacement from a mistake |
| The newest wins once it has copied the log | An old host that returns with an empty disk still displaces its healthy replacement |
| **The running owner wins; a newcomer at another address copies first** | Chosen. Replacing a voter that cannot be stopped now needs `recover --take-over`. |
| No retirement, only waiting | The two would swap at each restart of the owner. A superseded process therefore retires, but only until it is restarted. |

The rules only delay a fence, so the safety argument does not use them. The first version made every wiped restart wait 1.1 s for its own
predecessor's last message to expire, which three scripted schedules noticed. A closed connection now frees the name at once.

A voter at the same address does not copy first. If it did, and two more voters crashed during the copy, it could no longer fence, where today it completes the quorum.

A higher incarnation at the same address used to be recorded as a lost disk. With pods that share a name it is no proof, and 4 of 4,000 seeds ended with intact
disks and no way out. It still counts as a loss, but an attested takeover lifts it.

## Forks

A copy of the cluster keeps its ID. Comparing commit positions when voters connect catches a copy that committed something. The hard case is a copy that only started:
its directory knows of no new commit, and has one batch of a later term and a new incarnation of every voter. That batch wins elections, and those incarnations supersede everyone.

| Step | What the simulator found next |
|---|---|
| Compare commit positions; fenced voters ignore the vectors of untrusted senders | |
| Let the forked voter fence, and vote only after a leader has matched its log | It had by then forgotten the copy's incarnations, so after a reboot of all voters its log became the target. 7 of 6,000 seeds verified a fork, by this route or the next two. |
| Instead, wait before the fence while its log is ahead of a trusted majority's, and pull over it | Replaces the rule above, and is simpler |
| Without a trusted majority, ignore a peer that states an unknown incarnation of this voter, or two equal numbers with other nonces | 1 of 12,000: repeated failed recoveries had raised the real incarnations above the copy's, with no commit on record |
| A voter that a majority never saw under their incarnations, and whose log is longer than theirs, does not report | None in 12,000, and 1 in 100,000: the fork ended at the same term and index, so it was not longer |
| Compare those ends by checksum too | |

The same 100,000 seeds had three voters that adopted a foreign cluster's ID during the first start, because their peers' last messages were from before the
cluster formed. A peer now counts as having no cluster only if it answers a new challenge.

On real processes, an attested takeover of a running voter failed 2 of 8 runs: the owner fenced again within 10 ms, before any peer reported the newcomer, and the two
alternated 17 times. A superseded owner now waits 3 s. An independent review found four more races; see [safety-model](safety-model.md).

The audit then started an empty voter beside a fork and three rebooted voters. The empty one has no incarnation to compare, so it stored the fork's, and the intact voters
quarantined it until it was wiped again. It now ignores an untrusted sender whose incarnations the other voters' own statements deny.

Rejected by reasoning:

- A history of each voter's own nonces. The forked voter merges the real incarnations before anyone can disown it, so the evidence is gone after one message.
- Comparing addresses. Pods change all of them in one restart.
- Excluding the logs of lost disks from the target. A false loss would then lose data, where now it only stops the cluster.

## Markers

A marker now names the data directory's path, the cluster and the incarnation's number. One for another path, another cluster or an earlier
incarnation proves nothing, and is no sign of loss. Comparing the state counter was the first attempt: a wiped disk starts that counter again.

## From evidence to proof

One of 100,000 seeds verified a fork after a power cut, and one fresh seed left a wiped voter asking for ever. Following them up found four defects.

| Found by | Defect | Change |
|---|---|---|
| Seed 60978 at 0234f15 | A voter repeats the highest incarnation of itself that it was told of. The fork took that echo of its own vector for recognition. | A flag marks an incarnation that is not from the sender's disk. |
| Seed 90179755 | A delayed fence of an abandoned incarnation reached only a recovering voter. That voter dropped the owner's reports, and the owner ignored its untrusted reply. | The reply marks an incarnation that was heard and not read from disk. |
| Seeds with only power cuts and forks: 1 of 58,000 | A voter had fenced with all voters, and then copied from a fork that arrived afterwards, because that log was not behind its target. | Only a trusted peer may supply another log than the reported one. |
| The audit, on real processes | A copy that ran with a bare majority leaves the other voters' incarnations unchanged. Too few peers were unrecognized, and an acknowledged append was lost. The simulator's forks had always run with all voters. | See below. |

The first fix for the last one lowered the threshold when an unrecognized peer had a later incarnation. It passed the audit's schedule, and 2 of 66,000 seeds still verified a fork,
both while a peer was writing its next incarnation. It also could not catch a copy at the same addresses, which we first judged indistinguishable from a rollback.

That was the wrong question. The two need not be told apart, if the voter stops whenever it could be either. Every rule so far had looked for evidence *against* a directory.
The present one requires proof *for* it, from the limit on lost disks ([docs/safety.md](../../docs/safety.md#a-directory-from-a-clone)). It is rarely needed, because peers
almost always hold a batch of the same term, and that alone is proof. The cost is an attestation after some double faults that used to recover by themselves.

The next audit read that a cluster and its copy build the same first batch if both elect the same term from the same log: the nonce in its timestamp was raised to the previous
batch's time. A peer whose log ended there supported the fork. That timestamp is now the previous one plus up to 2 ms of the nonce.

Not built: recording the commit position when the leader is idle. It would shorten the window in which no disk contradicts a fork, but not close it.
