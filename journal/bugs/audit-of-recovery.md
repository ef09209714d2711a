# The audit of generations and epochs

[Generations and the cold-start epoch](../decisions/generations-and-epochs.md) replaced takeovers and refutation. This audit read all of the recovery code in `consensus/raft` against
[the argument](../../docs/safety.md), judged the fault tests that had changed with it, and ran the seeds. It used the simulator, and real processes only for 18 existing cases.

## What it found

Each fixed row has a script in the simulator's `attested_epoch_test.go`, and a planted bug that the script detects.

| | Schedule | Fix |
|---|---|---|
| loss-950 | Three voters of a clone resume on a false attestation, which started no epoch. One of their directories reaches the original, whose last batch no disk records as committed. After a power cut, the clone's log wins. v0.3.0 had rules against this. | An attested cold start starts an epoch too. |
| loss-951 | A directory reports to a clone's cold start, and stops before its own fence. It recovers in the original, whose fences then spread the clone's epoch to every voter. A second directory of that clone has four witnesses. | A voter that recovers from three trusted peers drops the epochs that only its disk states. |
| loss-952 | A clone has no epoch. The original's voters know a commit that it lacks, but have entered a later term without writing in it, so the comparison of logs did not apply. | The most up-to-date of all logs is contradicted by any commit that it lacks. That is exact, by leader completeness. |
| hang-953 | A second process at E's address reports to a cold start and is removed. After a power cut with two wipes, A and B have one witness each. Their status told the operator to empty them, although they had the last copies. | An empty directory is certainly a lost disk, so it counts as a witness. Denials by lost disks no longer mark a directory as a clone's. |

Two remained open, until [the proof of origin](../decisions/proof-of-origin.md).

- **loss-954.** A clone that ran below feature level 4 can still replace the original's last batches, if no intact voter has recorded any commit since the copy. An election records one, and so does the rise to level 4,
  so this needs an idle cluster, a misplaced directory and a power cut before or early in a rolling upgrade. There is no proof that no fix exists: v0.3.0 compared incarnations here, at the price of hang-18.
- **hang-955.** The directory of loss-951 has the clone's incarnations under a true epoch. If it arrives during a cold start, every voter looks rolled back, also after its removal, and the cluster waits for an attestation.
  About 1% of the seeds end that way, because they draw such directories often.

## Options for loss-950

| Option | Result |
|---|---|
| Deny a directory that has a log but no epoch | It misses this clone, which has the original's epoch. It also denies an intact voter that loses power between storing the batch of level 4 and storing its epoch. The rule of loss-952 covers its cases without that. |
| Refuse a log whose last term no peer has reached | It misses two directories of one clone, and waits after one silent rollback across an election, without any attestation. |
| Take three equal log ends as proof of a commit | It misses a batch that only two of the remaining voters have, and needs reads of the stored log. |
| Count a peer with a longer log as a witness | The clone's incarnations would then be merged, and stop the cluster. |
| Start an epoch on the attested majority | Chosen |

These were argued, and only the last was built. It has a price, which no rule can avoid. Compare two histories that end in a power cut:

1. A, B and C resume on a true attestation, and commit y. D and E have an uncommitted x. C is silently rolled back to before the attestation.
2. The original commits x on A, D and E. A clone of A, B and C resumes on a false attestation, and writes y. Its directories replace A and B.

Each has at most two lost disks, and the five disks are equal. The first must keep y and the second x, so a rule that continues loses an event in one of them. The cluster therefore waits,
until the operator empties the directories that are not current. The rule also waits if there is no x, because the same disks could then bring the clone's y into the original.
Wipes do not cause the wait, because empty directories are witnesses. A second attestation confirms an attested epoch, so that any three intact voters can still resume.

The first version of this fix was harmful, as a check on real processes showed. In the first history, C, D and E offered the attestation, and an operator who did not know of the image replaced
y with it (loss-980). If C knew of its rollback, no status named the remedy (wrong-981). Voters that could form a majority without a peer whose attested epoch they lack now accept no attestation, and name both remedies.

## The changed fault tests

| Change | Verdict |
|---|---|
| A slot with an assignment in progress counts as a lost disk | Right. Its owner is superseded and its successor has acknowledged nothing, so neither can vote. The guarantees did not say so, and now do. |
| So does a generation that another directory took below level 4 (seeds 1000001399 and 1000002304) | Accepted. v0.3.0 waited there too, for `--take-over`. The remedy is now heavier: a fork or a restore. |
| So does an owner that missed a cold start (seed 4954) | It hid hang-953. With that fixed, the wait needs silent rollbacks or three voters. The budget stays wider than that, so a script covers the wipes. |
| Healing attests after a false supersession | No weaker than before, when it gave every takeover. It is a tolerated wait all the same (hang-955), so the seeds now print how often it is needed. |
| The seeds drew no clones of a bare majority | The system was at fault (loss-950). They are drawn again. |
| The script of a late fork kept the clone out of fences | The system was at fault (loss-950). The unrestricted schedule runs again with an attested clone. The restricted one stays, as the only detector of `forked-tail-is-copied`. |

The audit itself changed one: while healing, the operator empties the image in the wait that is described above. Seeds 200315 and 1000202133 stalled without that.

## Checked without a find

- A power cut at six moments while two wiped voters are assigned, and at six moments of the rise to level 4 with two wipes (`interrupted_change_test.go`).
  Two wipes beside the move of a third voter are three lost disks, and stop the cluster.
- A wiped voter needs a leader that can commit. Full disks do not prevent that, because control batches ignore `storage_full`, and a stalled disk answered no fence in v0.3.0 either.
  By reading, only partial partitions differ: a wiped voter that cannot reach the leader now stays a learner until it can.

## Not reached

The model has neither attested epochs nor empty witnesses. No new case runs these schedules on real processes. The two seeds below level 4 were judged from the code, and not replayed.

## Seeds

| Code | Seeds | Failed | Attestations after an interrupted clone | Other attestations | Wipes of an image |
|---|---|---|---|---|---|
| Before the audit | 8,750 | 0 | not counted | not counted | none possible |
| With the fixes of loss-950 to hang-953 | 15,000 | 0 | 163 | 0 | 1 |
| With that of loss-980 | 11,250 | 0 | 124 | 3 | 2 |
| With that of loss-984, the final Raft code | 17,500 | 0 | 200 | 4 | 3 |

Half of the seeds have an archive, approximately, and no seed ran twice. The goal of 100,000 seeds on the final code was not reached, and the last three columns are tolerated waits.
