package chaos

import "time"

var (
	allVoters      = selectVoters("ABCDE")
	noFailedAppend = targetExactly(figureFailed, 0)
)

var crashScenarios = []Scenario{{
	Name:            "kill-three-restart-one",
	Description:     "Three voters are killed, and appends are refused. One restarts, and appends resume.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps: []step{
		killPermanently(selectVoters("AB")), injectFault(kill, selectVoters("C")),
		expectOutage,
		healMembers(selectVoters("C")), expectProgress,
	},
}, {
	Name:        "two-voters-down",
	Description: "The leader and another voter are down permanently, and the other three carry the load.",
	Targets:     []Target{noFailedAppend, targetExactly(figureElections, 1), targetAtMost(figureGap, 150)},
	steps:       []step{killPermanently(selectVoters("AB")), sleepFor(15 * time.Second)},
}, {
	Name:            "leader-in-minority",
	Description:     "The leader and another voter are cut off from all members, while clients still reach them.",
	Targets:         []Target{noFailedAppend, targetExactly(figureElections, 1)},
	appendsToVoters: true,
	steps:           []step{injectFault(partition, selectVoters("AB")), sleepFor(5 * time.Second), expectProgress},
}, {
	Name:            "reboot-all",
	Description:     "All five voters reboot at once, three times, and the cluster resumes by itself.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps:           []step{repeatSteps(3, injectFor(0, reboot, allVoters), expectProgress, sleepFor(time.Second))},
}, {
	Name:            "reboot-three-one-missing",
	Description:     "Three voters reboot while a fourth is gone. The cluster waits until `quorlog recover` attests.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps: []step{
		killPermanently(selectVoters("D")), injectFor(0, reboot, selectVoters("ABC")),
		expectOutage,
		expectStatus(isWaiting, selectVoters("ABC")), expectStatus(needsAttestation, selectVoters("ABC")),
		runCommand("recover", "--attest-not-restored"), expectProgress,
	},
}, {
	Name:            "replacement",
	Description:     "A new machine gets the slot of the killed leader. The old machine returns and stays a learner.",
	Targets:         []Target{noFailedAppend},
	appendsToVoters: true,
	steps: []step{
		injectFault(kill, selectVoters("A")), startReplacement(selectVoters("A")), assignSecondMachines(selectVoters("A")), expectReadyReplacement,
		healMembers(selectVoters("A")), sleepFor(3 * time.Second),
		expectStatus(isLearner, selectVoters("A")), expectReadyReplacement,
		// Every majority now needs the new machine.
		injectFault(kill, selectVoters("BC")), sleepFor(2 * time.Second), expectProgress,
		killPermanently(selectVoters("A")), expectProgress,
	},
}, {
	Name:        "replacement-of-running-voter",
	Description: "A new machine waits beside a running voter until an operator assigns it the slot. The old one becomes a learner, and leaves gossip.",
	Targets:     []Target{noFailedAppend, noElection},
	steps: []step{
		startReplacement(selectVoters("B")), sleepFor(5 * time.Second), expectWaitingReplacement, expectStatus(isRecovered, selectVoters("B")),
		assignSecondMachines(selectVoters("B")), expectReadyReplacement, expectStatus(isLearner, selectVoters("B")),
		expectListedReplacement, killPermanently(selectVoters("B")), expectProgress,
	},
}, {
	Name:        "move-all-voters",
	Description: "All five voters are replaced by empty machines at new addresses, one at a time. They then move again with their disks.",
	Targets:     []Target{noFailedAppend},
	usesClients: true,
	steps: []step{
		moveVoters(allVoters, false), expectReadyCluster, expectProgress,
		moveVoters(allVoters, true), expectReadyCluster, expectProgress,
	},
}}
