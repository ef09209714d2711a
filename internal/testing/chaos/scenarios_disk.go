package chaos

import (
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// loseTwoOfThreeCopies commits events on A, B and C only, and then applies losses to two of
// them while the third is paused. The four running voters must wait for the third.
func loseTwoOfThreeCopies(lost, paused selector, losses ...fault) step {
	steps := []step{injectFault(isolate, selectVoters("DE")), sleepFor(time.Second), expectProgress, injectFault(pause, paused)}
	for _, loss := range losses {
		steps = append(steps, injectFault(loss, lost))
	}
	return composeSteps(append(steps,
		healMembers(lost), healMembers(selectVoters("DE")),
		expectOutage, expectStatus(isWaiting, lost),
		healMembers(paused), expectProgress,
	)...)
}

var firstFollower = selectFirst(service.RoleFollower, 1)

var diskScenarios = []Scenario{{
	Name:            "wipe-two-pause-third",
	Description:     "Events commit on three voters. Two are wiped while the third is paused; the cluster waits for it.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps:           []step{loseTwoOfThreeCopies(selectVoters("BC"), selectVoters("A"), wipeDisk)},
}, {
	Name:            "roll-back-two-pause-third",
	Description:     "The same with two disks, the leader's included, restored from old images.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps:           []step{saveImages(selectVoters("AB")), loseTwoOfThreeCopies(selectVoters("AB"), selectVoters("C"), rollBackDisk)},
}, {
	Name:            "roll-back-reboot-two-pause-third",
	Description:     "The same with a reboot too, so that no freshness marker reveals the rollback.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps:           []step{saveImages(selectVoters("BC")), loseTwoOfThreeCopies(selectVoters("BC"), selectVoters("A"), rollBackDisk, reboot)},
}, {
	Name:            "wipe-three",
	Description:     "Three voters lose their disks. The cluster stops and says why, instead of continuing with a shorter log.",
	appendsToVoters: true,
	losesLog:        true,
	steps: []step{
		injectFault(isolate, selectVoters("DE")), sleepFor(time.Second), expectProgress,
		injectFault(wipeDisk, selectVoters("ABC")), healMembers(allVoters),
		expectOutage, expectStatus(needsOperator, selectVoters("ABC")),
	},
}, {
	Name:            "corrupt-two",
	Description:     "Two voters restart with corrupt logs, serve no corrupt event, and repair their disks.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps: []step{
		injectFor(0, corruptDisk, selectVoters("AB")), expectProgress,
		replayLog(selectVoters("AB")), expectRepair(selectVoters("AB")), expectStatus(isRecovered, selectVoters("AB")),
		// Every majority now needs both repaired voters.
		killPermanently(selectVoters("CD")), expectProgress,
	},
}, {
	Name:            "full-disk",
	Description:     "Appends continue with two full disks, are refused with storage_full with five, and resume with free space.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	hasMemoryDisks:  true,
	steps: []step{
		injectFault(fillDisk, selectVoters("DE")), injectFault(fillDisk, firstFollower), appendSegment, expectProgress,
		injectFault(fillDisk, selectVoters("ABC")), expectRefusal(client.ErrStorageFull), replayLog(allVoters),
		injectFor(0, kill, selectVoters("AD")), expectRefusal(client.ErrStorageFull), sleepFor(2 * time.Second),
		healMembers(allVoters), expectProgress,
	},
}, {
	Name:           "wipe-on-full-disk",
	Description:    "A wiped voter starts on a full disk, and recovers once there is free space.",
	Targets:        []Target{noFailedAppend},
	hasMemoryDisks: true,
	steps: []step{
		injectFor(0, wipeDisk, selectVoters("B")), injectFault(fillDisk, selectVoters("B")), sleepFor(2 * time.Second),
		healMembers(selectVoters("B")), expectStatus(isRecovered, selectVoters("B")),
	},
}, {
	Name:        "fsync-stall-overlap",
	Description: "Three voters are always disabled, but not the same three, so appends commit on disks that sync in turn.",
	steps: []step{
		injectFault(kill, selectVoters("E")), injectFault(stallFsync, selectVoters("BC")), sleepFor(2 * time.Second),
		injectFault(reboot, selectVoters("D")), healMembers(selectVoters("B")), sleepFor(60 * time.Millisecond),
		healMembers(allVoters), expectProgress,
	},
}, {
	Name:            "fsync-error",
	Description:     "Appends continue when the leader's fsync fails, and none is acknowledged when that of three voters does.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps: []step{
		injectFault(failFsync, selectVoters("A")), sleepFor(2 * time.Second), expectProgress,
		injectFault(failFsync, selectVoters("BC")), sleepFor(3 * time.Second), expectFsyncFaults(selectVoters("ABC")),
		healMembers(allVoters), expectProgress,
	},
}, {
	Name:            "fsync-stall-majority",
	Description:     "No append is acknowledged while the fsync of three voters stalls.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps: []step{
		// A voter that acknowledges just before its fsync is wrong only about the first write of a stall.
		repeatSteps(10,
			injectFor(100*time.Millisecond, stallFsync, selectVoters("ABC")), expectProgress, sleepFor(100*time.Millisecond),
			injectFor(100*time.Millisecond, stallFsync, selectVoters("CDE")), expectProgress, sleepFor(100*time.Millisecond),
		),
		injectFor(2*time.Second, stallFsync, selectVoters("ABC")), expectProgress, expectFsyncFaults(allVoters),
	},
}, {
	Name:            "commit-stall-fsync",
	Description:     "Three voters answer heartbeats while their fsync hangs. Appends get no_quorum, and the status says why.",
	Targets:         []Target{noFailedAppend, noElection},
	appendsToVoters: true,
	steps: []step{
		injectFault(stallFsync, selectVoters("CDE")), expectBlockers(raft.BlockerDiskStalled, selectVoters("CDE")),
		expectCommitStall, healMembers(allVoters), expectProgress,
	},
}, {
	Name:        "commit-stall-catch-up",
	Description: "The same while one voter is dead, and two cannot finish their catch-up.",
	Targets:     []Target{noFailedAppend, noElection},
	steps: []step{
		injectFault(stallFsync, selectVoters("DE")),
		injectDuring(func(r *run) error { return r.appendBytes(int(4 * raft.DefaultLimits.ResendBytes)) }, isolate, selectVoters("DE")),
		expectStatus(isCatchingUp, selectVoters("DE")), injectFault(kill, selectVoters("C")),
		expectBlockers(raft.BlockerCatchingUp, selectVoters("DE")), expectBlockers(raft.BlockerUnreachable, selectVoters("C")),
		expectCommitStall, healMembers(selectVoters("D")), expectProgress,
	},
}, {
	Name:        "wipe-follower",
	Description: "A follower is cut off, rolled back and wiped. No reader's view moves backward.",
	Targets:     []Target{noFailedAppend, noElection, unchangedP99},
	steps: []step{compareLatency(1, baselineDuration, composeSteps(
		saveImages(firstFollower), injectFault(isolate, firstFollower), sleepFor(3*time.Second),
		injectFor(0, rollBackDisk, firstFollower), sleepFor(2*time.Second),
		healMembers(firstFollower), expectStatus(isRecovered, firstFollower),
		injectFor(time.Second, wipeDisk, firstFollower), replayLog(firstFollower),
	))},
}}
