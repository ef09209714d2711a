package chaos

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// toleratedPause is the longest fault of the leader that must cause no election.
const toleratedPause = 900 * time.Millisecond

var (
	firstLeader = selectVoters("A")
	noElection  = targetExactly(figureElections, 0)
	// someGateways are 30 of 600.
	someGateways = selectFraction(service.RoleGateway, 20)
)

var failoverScenarios = []Scenario{
	{
		Name:        "leader-fsync-stalls",
		Description: "The leader's fsync stalls for 900 ms, three times.",
		Targets:     []Target{noFailedAppend, noElection, targetAtMost(figureGap, 50)},
		steps: []step{
			repeatSteps(3, injectFor(toleratedPause, stallFsync, selectLeader), sleepFor(500*time.Millisecond)),
			expectFsyncFaults(firstLeader),
		},
	},
	newLeaderChangeScenario("leader-disk-hangs", "The leader's fsync never returns, and it transfers leadership.", 100,
		injectFault(stallFsync, firstLeader), expectOutcome(service.OutcomeTransferred), expectFsyncFaults(firstLeader)).allowFsyncFaults(),
	{
		Name:        "leader-pauses",
		Description: "The current leader is paused for 900 ms, three times. The second pause causes a transfer.",
		Targets:     []Target{noFailedAppend, targetExactly(figureElections, 1), targetAtMost(figureGap, 950), targetAtMost(figureBacklog, 1000)},
		steps: []step{
			repeatSteps(3, injectFor(toleratedPause, pause, selectLeader), sleepFor(1200*time.Millisecond)), measureBacklog,
			expectOutcome(service.OutcomeTransferred),
		},
	},
	{
		Name:        "leader-successor-pauses",
		Description: "The leader is killed. Its successor is at once paused and stalled for 900 ms, twice each. The second pause causes a transfer.",
		Targets:     []Target{noFailedAppend, targetExactly(figureElections, 2), targetAtMost(figureGap, 950)},
		steps: []step{
			injectFault(kill, firstLeader), expectNewLeader, expectProgress, assignVoterLetters, repeatSteps(2,
				injectFor(toleratedPause, pause, selectLeader), sleepFor(1200*time.Millisecond),
				injectFor(toleratedPause, stallFsync, selectLeader), sleepFor(500*time.Millisecond)),
			expectOutcome(service.OutcomeTransferred), expectProgress, sleepFor(1500 * time.Millisecond),
		},
	},
	newLeaderChangeScenario("leader-killed", "The leader is killed.", 150, injectFault(kill, firstLeader)).
		addTarget(targetAtMost(figureAddedWait, 100)).addTarget(noFalseDeath),
	newLeaderChangeScenario("leader-host-vanishes", "The leader dies, and no packet reports it.", 450,
		injectFault(isolate, firstLeader), injectFault(kill, firstLeader)).addTarget(targetAtMost(figureAddedWait, 250)).addTarget(noFalseDeath),
	newLeaderChangeScenario("leader-links-drop", "All links of the leader drop silently.", 450, injectFault(isolate, firstLeader)),
	newLeaderChangeScenario("leader-paused-permanently", "The leader is paused and does not resume.", 1300, injectFault(pause, firstLeader)),
	{
		Name:        "leader-links-flap",
		Description: "All links of the current leader drop for 900 ms, ten times.",
		Targets:     []Target{noFailedAppend, targetAtMost(figureElections, 1)},
		steps:       []step{repeatSteps(10, isolateFor(toleratedPause, selectLeader), sleepFor(time.Second))},
	},
	newLeaderChangeScenario("leader-cannot-receive", "The leader can send but not receive.", 1300,
		injectFault(dropPackets("drop incoming", selectAllMembers, incoming, 100), firstLeader)),
	newLeaderChangeScenario("leader-cannot-send", "The leader can receive but not send.", 1300,
		injectFault(dropPackets("drop outgoing", selectAllMembers, outgoing, 100), firstLeader)),
	{
		Name:        "leader-loses-voter-link",
		Description: "The leader loses its link to one voter, whose election the others decline.",
		Targets:     []Target{noFailedAppend, noElection},
		steps: []step{
			injectFault(cutLeaderLink, selectVoters("B")), sleepFor(3 * time.Second), expectOutcome(service.OutcomeDeclined),
			healMembers(selectVoters("B")), sleepFor(time.Second),
		},
	},
	{
		Name:        "leader-loses-gateway-links",
		Description: "The leader loses its links to 5% of the gateways, which go through another voter.",
		Targets:     []Target{noFailedAppend, noElection, targetAtMost(figureGatewayGap, 1500)},
		steps:       []step{injectFault(cutLeaderLink, someGateways), sleepFor(4 * time.Second), measureGatewayGap(someGateways)},
	},
	newLeaderChangeScenario("leader-terminated", "The leader gets SIGTERM.", 50,
		injectFault(terminate, firstLeader), expectOutcome(service.OutcomeTransferred)),
	{
		Name:        "rolling-restart",
		Description: "Each voter in turn gets SIGTERM and restarts.",
		Targets:     []Target{noFailedAppend, targetAtMost(figureGap, 50)},
		steps: []step{repeatForEach(allVoters, func(voter selector) step {
			return composeSteps(injectFor(0, terminate, voter), expectStatus(isRecovered, voter), sleepFor(500*time.Millisecond))
		})},
	},
}

// newLeaderChangeScenario returns a scenario whose steps cause exactly one election. It continues
// for longer than the pause timeout, so that a second election would be counted.
func newLeaderChangeScenario(name, description string, maxGapMilliseconds Figure, steps ...step) Scenario {
	return Scenario{
		Name: name, Description: description, usesClients: true,
		Targets: []Target{noFailedAppend, targetExactly(figureElections, 1), targetAtMost(figureGap, maxGapMilliseconds)},
		steps:   append(steps, expectNewLeader, expectProgress, sleepFor(1500*time.Millisecond)),
	}
}
