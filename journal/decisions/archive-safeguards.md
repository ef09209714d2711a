# Safeguards around the archive

Three faults were reproduced with real processes or found in the code. The options were compared by failure schedules, and only the chosen ones were built.

## Empty voters beside an archive

Five hosts rebooted with empty disks, formed a new cluster, and gave archived offsets to new events. Clusters may share an archive, and often have the same voter names.

| Rule for refusing a new cluster | Result |
|---|---|
| The archive holds any cluster, or one with the same names | Breaks the documented sharing |
| Restore by themselves | Makes a disk that is only unmounted a permanent loss of the unarchived events |
| **A cluster there had a voter with the same name and address** | Misses only a loss in which every address changes too, which gets a log warning |

The address is in the registration object, whose contents v0.1.0 never reads. Without addresses the rule falls back to names, since waiting is the cheaper mistake.
The override names cluster IDs, because a Boolean flag would stay in the configuration until the next disaster.

The check cannot delay the start of the process: a replaced voter is empty too, and must join during an outage of the archive. Dropping bootstrap messages outside Raft was the first
plan, but a single voter exchanges none, and an empty voter among restored ones would lose its diagnosis. Withholding only the last step would store a provisional cluster ID, and a
voter with one does not count as a lost disk when the old disks return. So the replica holds its bootstrap before it stores anything.

## The upload at shutdown

After SIGTERM to all voters, a restore lacked the last interval's events.

| Option | Result |
|---|---|
| Upload and record before stopping | The record needs a quorum, which is stopping too, and appends continue meanwhile |
| Every stopping voter uploads | A rolling restart waits five times for a hung archive |
| **A voter uploads without a record, unless another leader has committed in the current term** | That leader knows of every commit that this voter does, so the last leader always uploads |

## Removal without the record

A voter with a full disk, or one that began a checkpoint copy, removed whatever a peer had removed. That shows only that the archive once had those objects. If it has lost
them since, that voter has the last copy. Both now probe the objects, and write a missing one again. A full disk may not have stored their record, so the voter then lists the archive and
compares the chain with its own log.

The first version made the checkpoint copy wait for that check. It passed the end-to-end tests, and failed the scenario `archive-small-disk-outage`, in which a quorum needs two lagging voters
while the archive is down. Skipping the check during an outage would fail exactly when the archive is destroyed. The voter now keeps hard links to the replaced segments, which costs
no time and no additional space, and deletes them after the check.
