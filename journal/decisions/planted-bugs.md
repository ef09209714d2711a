# Planted bugs

## Problem

A simulator that passes proves little until it is shown to fail when a rule is broken. `plantedBugs` in
`internal/testing/sim/planted_bugs_test.go` holds 30 source mutations, one for each safety rule. Each is compiled with
`go test -overlay`, and the scripts and the random seeds then run on it:

    go test ./internal/testing/sim -run TestPlantedBugs -planted-bugs -detecting-seeds -seeds 2000 -v -timeout 1h

That took 270 s on 16 shared cores, run in five parts. Only a check of P1 to P5 counts as a detection. A panic, a timeout,
missing progress or a script's own expectation does not. The ordinary test run checks only that each source text matches.

## Results

Scripts detect all 30, so none is equivalent to the original. Seeds 1 to 2,000 detect 20. Any change to the simulator
renumbers the seeds. Where several scripts detect a bug, the table names one.

| Bug | First seed | Promise, by that seed | Script |
|---|---|---|---|
| follower-acknowledges-before-fsync | 1 | P1 | `TestSyncOfTruncatedBatchDoesNotAcknowledgeItsReplacement` |
| leader-counts-itself-before-fsync | 1 | P1 | `TestCatchUpReplacesUncommittedBatchesOfFormerLeader` |
| truncated-write-counts-as-durable | 149 | P1 | `TestSyncOfTruncatedBatchDoesNotAcknowledgeItsReplacement` |
| earlier-term-commits-by-count | none | | `TestBatchOfEarlierTermDoesNotCommitByCount` |
| follower-commits-unmatched-batches | 60 | P1, P2 | `TestCatchUpReplacesUncommittedBatchesOfFormerLeader` |
| vote-leaves-before-it-is-durable | 1 | P4 | `TestCandidateIsNotElectedBeforeItsTermIsDurable` |
| vote-is-forgotten-at-restart | 201 | P4 | `TestCrashAtEachWriteOfVoteNeverGivesTwoVotes` |
| vote-compares-no-logs | 165 | P1 | `TestCandidateThatLacksCommittedBatchGetsNoVote` |
| unverified-voter-votes | 14 | P1 | `TestRestoringVoterDoesNotVote` |
| read-skips-the-quorum | 17 | P5 | `TestDelayedHeartbeatRepliesConfirmNoLaterRead` |
| read-joins-a-sent-round | none | | `TestDelayedHeartbeatRepliesConfirmNoLaterRead` |
| unverified-voter-writes-the-marker | 1 | P1 | `TestVoterKilledDuringRestoreStaysUnverified` |
| marker-is-always-trusted | 1 | P1 | `TestRollbackIsDetectedDespiteEqualTermAndLongerLog` |
| disk-without-marker-is-trusted | 2 | P1 | `TestFourRebootedVotersWaitForTheOnlyCopy` |
| two-verified-peers-suffice | 5 | P1 | `TestWipedVoterDoesNotRecoverFromTwoPeers` |
| four-of-five-suffice | 539 | P1 | `TestFourRebootedVotersWaitForTheOnlyCopy` |
| lost-majority-continues | none | | `TestThreeLostDisksStopTheClusterUntilOneReturns` |
| restore-target-is-skipped | 1 | P1 | `TestRestoringVoterDoesNotVote` |
| recovered-vote-is-not-spent | none | | `TestWipedVoterDoesNotVoteAgainInTheTermThatItLearns` |
| higher-incarnation-keeps-acknowledgements | none | | `TestCountedAcknowledgementOfWipedVoterIsCancelled` |
| higher-incarnation-keeps-votes | none | | `TestCountedVoteOfWipedVoterIsCancelled` |
| superseded-sender-is-accepted | none | | `TestDelayedAcknowledgementOfWipedVoterIsNotCounted` |
| fence-is-answered-before-it-is-durable | none | | `TestFenceIsNotAnsweredBeforeItIsDurable` |
| takeover-needs-no-attestation | none | | `TestReplacementDoesNotStandInForMachineWithTheOnlyCopy` |
| cluster-id-ignores-nonces | none | | `TestWipedVotersFormNoSecondClusterWithVotersThatMissedTheFirstElection` |
| deduplication-forgets-the-uncommitted-tail | 1 | P3 | `TestRetryWaitsForUncommittedOriginal` |
| deduplication-trusts-a-lagging-index | 1 | P3 | `TestRestartedVoterKeepsBatchWhoseCommitItNeverHeard` |
| refusal-ignores-unanswered-copies | 1 | P3 | `TestRefusalBecomesUnknownWhileAnotherCopyIsUnanswered` |
| follower-answers-before-it-is-confirmed | 1 | P2 | `TestRestartedFollowerShowsNoShorterLog` |
| follower-serves-before-it-has-caught-up | 14 | P2 | `TestRestartedFollowerShowsNoShorterLog` |

Random faults never lose a majority of disks, and count a takeover as a loss, so they cannot reach
`lost-majority-continues` or `takeover-needs-no-attestation`. The other eight need an exact order of messages. An unplanted
bug of that depth would probably escape the seeds too, so a new rule needs its own script.

## Survivors of the first run

Four bugs survived the first scripts and 100 seeds.

| Bug | Why it survived | Change |
|---|---|---|
| earlier-term-commits-by-count | Followers refuse to overwrite a batch that they know to be committed, so figure 8 need not end in two histories | The checker requires every new leader to hold the committed log |
| truncated-write-counts-as-durable | No script completed the write of a batch after its truncation | A new script |
| A follower that serves before it has caught up | No script restarted a follower | A new script, and the mutation was split in two |
| cluster-id-ignores-nonces | The incarnation vector is a second guard when the new nonces are lower than the old. That seed failed for liveness, which ended the script | Each script seed is its own subtest |

Independent faults rarely lose the disk of the one voter that two majorities share. The compound fault
`loseQuorumOverlap` does so deliberately. First detecting seed, of 600, in one run each:

| Bug | Without it | With it |
|---|---|---|
| two-verified-peers-suffice | 222 | 5 |
| unverified-voter-votes | 192 | 14 |
| four-of-five-suffice | none | 539 |

## Bugs in the driver

The simulator runs a copy of the voter's driver. All of CI passed with the sync reported before `store.Apply`, and with `ConfirmCommit`
not waiting for its round. `plantedDriverBugs` has those two and ten siblings: a failed or omitted `fdatasync`, a sync that is reported for queued
writes too, an acknowledgement or a feed before the commit, and each read path without its confirmation.

| Detector | Problem |
|---|---|
| The fault scenarios, under load | An early report is wrong only about the first write of a stall, so detection is a matter of chance |
| The driver on a fake disk, in one process | The voter opens `vfs.OS` and its sockets itself. Tests would bind to its private wiring, and miss the bugs in `vfs.OS`. |
| Three idle processes, with `fsync` held by seccomp or a majority paused | Chosen. Each test takes 1 to 7 s, and its mutant 2 to 16 s with the build. |

What failed:

- The first mutant reported each write early and again afterwards. The replica panics on the second report, and a panic is not a detection.
  The same happened to the mutant that reports queued writes, but only in some runs. Both now report a write once or ignore the repeat.
- Stalling `fsync` after an acknowledgement does not find an idle disk in a mutant that acknowledges early: the stall can catch the previous write.
  The test therefore lets exactly the stalled calls finish, waits until each voter is inside its next one, and only then requires silence.

CI runs the seeds only on a bug that no script detects. `-detecting-seeds` runs them on all, for the table above.
