package chaos

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

var mistakeScenarios = []Scenario{
	newMistakeScenario("mistake-swapped-directories", "The leader and another voter restart on each other's data directories.",
		injectFault(swapDirectories, selectVoters("AB")), expectRejectedDirectory(selectVoters("AB")), expectProgress),
	newMistakeScenario("mistake-copied-directories", "Two voters restart on copies of other voters' data directories.",
		saveImages(allVoters), injectFault(useCopiedDirectory, selectVoters("AB")), expectRejectedDirectory(selectVoters("AB")), expectProgress),
	newMistakeScenario("mistake-moved-directories", "Two data directories move to new machines, where every majority needs them, and then back.",
		injectFault(moveDirectory, selectVoters("AB")), assignSecondMachines(selectVoters("AB")), expectSecondNameHolder(selectVoters("AB")),
		expectProgressWithout(selectVoters("CD"))),
	newMistakeScenario("mistake-stale-markers", "Three voters run with other runtime directories, and return to their old freshness markers. Then all reboot.",
		injectDuring(composeSteps(expectReadyCluster, expectProgress), changeRuntimeDirectory, selectVoters("ABC")), expectReadyCluster, expectProgress,
		injectFor(0, reboot, allVoters), expectReadyCluster),

	newForeignDirectoryScenario("mistake-foreign-directory", "another cluster's", useOtherDirectory),
	newForeignDirectoryScenario("mistake-foreign-restore", "restored from another cluster's archive", useRestoredDirectory),
	newForeignDirectoryScenario("mistake-forked-directory", "from a copy of this cluster that committed other events", useForkedDirectory),
	addForeignDirectories(newMistakeScenario("mistake-forked-pair", "Two voters restart on directories of such a copy while the other three reboot.",
		injectFault(reboot, selectVoters("CDE")), injectFault(useForkedDirectory, selectVoters("AB")), healMembers(selectVoters("CDE")),
		sleepFor(5*time.Second), expectNoForeignEvent(foreignReadTimeout, selectAllMembers))),

	newDuplicateScenario("mistake-duplicate-empty", "an empty disk", duplicateWithEmptyDisk),
	newDuplicateScenario("mistake-duplicate-copy", "a copy of its disk", duplicateWithCopy),
	newDuplicateScenario("mistake-duplicate-clone", "a copy of its disk and of its freshness marker", duplicateWithClone),
	newMistakeScenario("mistake-duplicate-assigned", "Copies of two voters get their slots during a pause, and help to commit. They are discarded after the originals resume.",
		injectFault(duplicateWithCopy, selectVoters("AB")), injectFault(pause, selectVoters("AB")),
		assignSecondMachines(selectVoters("AB")), expectSecondNameHolder(selectVoters("AB")),
		healFault(pause), expectSecondNameHolder(selectVoters("AB")), expectProgressWithout(selectVoters("CD")), expectStatus(isRecovered, selectVoters("CD"))),
	newMistakeScenario("mistake-old-host-returns", "A second machine replaces an isolated voter, which then returns with an empty disk.",
		injectFault(isolate, selectVoters("A")), injectFault(duplicateWithEmptyDisk, selectVoters("A")),
		assignSecondMachines(selectVoters("A")), expectSecondNameHolder(selectVoters("A")),
		healFault(isolate), expectSecondNameHolder(selectVoters("A")),
		injectFor(0, wipeDisk, selectVoters("A")), expectSecondNameHolder(selectVoters("A")), expectProgress),
	newMistakeScenario("mistake-parallel-replacements", "Three replacements with empty disks are assigned at once while all five voters run. They are discarded in turn.",
		injectFault(duplicateWithEmptyDisk, selectVoters("ABC")), assignSecondMachines(selectVoters("ABC")),
		expectSecondNameHolder(selectVoters("ABC")), expectProgress,
		repeatForEach(selectVoters("ABC"), func(voter selector) step { return composeSteps(healMembers(voter), expectUndoneMistakes(voter)) })),

	newMistakeScenario("mistake-clock-steps", "The leader's wall clock steps a year ahead, and a year back. Another voter's is ahead during an election.",
		injectDuring(composeSteps(sleepFor(2*time.Second), expectProgress), stepClock(year), selectLeader), expectProgress,
		injectDuring(composeSteps(sleepFor(2*time.Second), expectProgress), stepClock(-year), selectLeader), expectProgress,
		injectFault(stepClock(time.Hour), selectVoters("B")), expectProgressWithout(selectVoters("AC")), sleepFor(time.Second)),
}

const foreignReadTimeout = time.Second

// newMistakeScenario undoes what mistakeSteps leave active. Every majority then needs voters A and B.
func newMistakeScenario(name, description string, mistakeSteps ...step) Scenario {
	return Scenario{
		Name: name, Description: description, appendsToVoters: true,
		steps: append(mistakeSteps, healMembers(selectAllMembers), expectUndoneMistakes(allVoters), expectReadyCluster, expectProgressWithout(selectVoters("CD"))),
	}
}

func expectProgressWithout(voters selector) step { return injectDuring(expectProgress, kill, voters) }

func addForeignDirectories(scenario Scenario) Scenario {
	scenario.hasForeignDirectories = true
	scenario.finalSteps = append(scenario.finalSteps, expectNoForeignEvent(foreignReadTimeout, selectAllMembers))
	return scenario
}

// newForeignDirectoryScenario has a member of each role start empty, and so fetch the log, beside the foreign voter.
func newForeignDirectoryScenario(name, origin string, mistake fault) Scenario {
	scenario := addForeignDirectories(newMistakeScenario(name, "A voter restarts on a data directory that is "+origin+". Empty members then join.",
		injectFault(mistake, selectVoters("A")), sleepFor(time.Second), expectNoForeignEvent(foreignReadTimeout, selectVoters("A")),
		injectFor(0, wipeDisk, selectVoters("B")), injectFor(0, wipeDisk, firstFollower), injectFor(0, kill, selectFirst(service.RoleGateway, 1)),
		expectStatus(isRecovered, selectVoters("B")), expectStatus(isRecovered, firstFollower), expectNoForeignEvent(foreignReadTimeout, selectAllMembers),
		replayLog(selectVoters("B")), replayLog(firstFollower), expectRejectedDirectory(selectVoters("A")), expectProgress,
	))
	// A restored directory has its events in the archive. With this window, the voters remove none of their own.
	scenario.windowBytes = 256 << 20
	return scenario
}

func newDuplicateScenario(name, disk string, mistake fault) Scenario {
	return newMistakeScenario(name, "Second machines start with the names of the running leader and of another voter, each with "+disk+". They are then discarded.",
		injectFault(mistake, selectVoters("AB")), expectFirstNameHolder(selectVoters("AB")), expectProgress)
}
