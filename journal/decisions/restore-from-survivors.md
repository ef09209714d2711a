# Restore from surviving voters

With three of five disks lost and no archive, two intact survivors could not be read at all. With an archive, a restore discarded 5,441 events
that a survivor held. The options below were compared by failure schedules, and only the chosen ones were built.

## One merge

| Option | Result |
|---|---|
| Force the survivors to form a quorum in place | Modifies the last copies, and keeps the cluster ID for a log that may be shorter |
| Copy the best directory, and repair it from the others | Needs separate code for the archive, for damage and for forks |
| **Treat every copy as a stream with gaps, and merge them along the checksum chain** | Damage, a removed prefix and a short copy are all gaps. A fork is two batches at one index. |

Each directory's last segment is read first, for its commit index and its end, so a fork is decided without reading ahead. The price is that a fork
between a directory and the archive is reported only when the merge reaches it. The restored state refers to the archive's objects as far as they are
intact and on the chosen chain. The rest is local, so a restore can also end inside an object, and never has to write to the archive.

## The unproven end

A batch records the commit index at the time when it was built, so the last acknowledged batch never has proof in one log.

| Default | Result |
|---|---|
| Keep only what is proven | Loses an acknowledged batch in almost every restore from a minority |
| Stop and ask | The operator has no more evidence than the logs, and would be asked every time |
| **Keep it, and print its offsets** | It is what an election among the survivors would do |

The worry was storing a refused append. The sequencer answers an ordered append only with an acknowledgement or `unknown`, and a gateway refuses only when no
copy can commit. One exception remains: a gateway reports `request_id_conflict` once other content has committed under that ID, while a deposed leader may still
hold the first content. A survivor with the committed content wins the merge. If none has it, the stale tail cannot be told from an acknowledged one, so the manual states that limit.

A majority of equal logs is no proof by itself (figure 8 of the Raft paper), so only voters that are still in the batch's term count. For the same reason, the
higher of two unproven terms does not win silently against a branch with events: the older branch may have been committed later, by voters that are lost.

## Two histories in one archive

A cold copy of the voters ran as a test cluster with the same archive. Its objects ended at a higher index, and `restore` returned them with exit code 0.

| Option | Result |
|---|---|
| Refuse two objects with one number | Competing uploaders and shutdowns leave those in a healthy archive |
| Keep the copy from uploading | It cannot be told from a cluster that has moved to other hosts |
| **Check that each object with a shared number ends on the longest chain** | A few reads for each unused object, and no format change |

A copy that uploads, beside an original that uploads nothing afterwards, leaves one history. Only a surviving directory exposes that fork.

The same choice of the highest object served a voter that rebuilt its replicated state, which could then read the copy's events. It now takes the history that contains its own log.
