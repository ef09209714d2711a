package chaos

import "time"

var failoverScenarios = []Scenario{{
	Name:        "leader-killed",
	Description: "The leader is killed.",
	Targets:     []Target{noFailedAppend, targetExactly(figureElections, 1), targetAtMost(figureGap, 150)},
	steps:       []step{injectFault(kill, selectVoters("A")), sleepFor(3 * time.Second)},
}, {
	Name:        "leader-fsync-stalls",
	Description: "The leader's fsync stalls for 900 ms, five times.",
	Targets:     []Target{noFailedAppend, targetExactly(figureElections, 0), targetAtMost(figureGap, 50)},
	steps: []step{
		repeatSteps(5, injectFor(900*time.Millisecond, stallFsync, selectVoters("A")), sleepFor(time.Second)),
		expectFsyncFaults(selectVoters("A")),
	},
}}
