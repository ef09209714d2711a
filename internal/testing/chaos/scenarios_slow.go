package chaos

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/chaos/netfault"
)

const (
	gatewayDelay = 300 * time.Millisecond
	// adaptationDuration is the time that the cluster gets to replace a slow leader.
	adaptationDuration = 3 * time.Second
	// observationDuration outlasts the recovery from a fault that does not end.
	observationDuration = 6 * time.Second
	// minParentFollowerCount gives the first follower children in the feed.
	minParentFollowerCount = 10
)

var (
	voterDelay       = delayOutgoing(50 * time.Millisecond)
	noFalseDeath     = targetExactly(figureFalseDeaths, 0)
	atMostOneChange  = targetAtMost(figureElections, 1)
	gatewayFaultWait = targetAtMost(figureAddedWait, 200)
	unchangedLag     = targetAtMost(figureAddedLag, 200)
	firstGateway     = selectFirst(service.RoleGateway, 1)
	// firstHost has one in hostCount gateways, and a follower.
	firstHost = selectUnion(selectHosts(firstGateway), firstFollower)
)

// slowScenarios measure what a slow or lost machine costs each producer and reader.
var slowScenarios = slices.Concat(gatewayFaultScenarios, slowLeaderScenarios, parentFaultScenarios)

var gatewayFaultScenarios = []Scenario{
	{
		Name:        "gateway-vanishes",
		Description: "One gateway dies, and no packet reports it.",
		Targets:     []Target{noFailedAppend, noElection, gatewayFaultWait},
		usesClients: true,
		steps:       []step{vanishMembers(firstGateway), sleepFor(observationDuration)},
	},
	{
		Name:        "gateway-late",
		Description: "One gateway sends 300 ms late.",
		Targets:     []Target{noFailedAppend, noElection, targetAtMost(figureRecovery, 2000)},
		usesClients: true,
		steps:       []step{delayGateways(firstGateway)},
	},
	{
		Name:        "gateway-uplink-late",
		Description: "One gateway sends 300 ms late to other members, and promptly to its clients.",
		Targets:     []Target{noFailedAppend, noElection, targetAtMost(figureRecovery, 8000)},
		usesClients: true,
		steps: []step{
			injectFault(delayPackets("send late to members", selectAllMembers, gatewayDelay), firstGateway),
			measureRecovery(firstGateway, gatewayDelay, sleepFor(2*observationDuration)),
		},
	},
	newHostScenario("gateway-host-paused", "A host's gateways and follower are paused for 5.5 s.", gatewayFaultWait,
		injectFor(5500*time.Millisecond, pause, firstHost), sleepFor(settlingDuration)),
	newHostScenario("gateway-host-vanishes", "A host's gateways and follower die, and no packet reports it.", gatewayFaultWait,
		vanishMembers(firstHost), sleepFor(observationDuration)),
	newHostScenario("gateway-host-late", "A host's gateways and follower send 300 ms late.", targetAtMost(figureRecovery, 2000),
		delayGateways(firstHost)),
	{
		Name:            "gateways-mostly-killed",
		Description:     "Nine in ten gateways are killed at once.",
		Targets:         []Target{noFailedAppend, noElection, noFalseDeath, targetAtMost(figureDetection, 5000)},
		usesClients:     true,
		logsViews:       true,
		minGatewayCount: 30,
		steps:           []step{measureDetection(selectMostGateways), injectFault(kill, selectMostGateways), sleepFor(2 * observationDuration)},
	},
	{
		Name:        "producers-on-slow-links",
		Description: "Nothing fails for --duration. The producers' round trips take 100 to 140 ms, and lose 1% of the packets each way.",
		Targets:     []Target{noFailedAppend, noElection, noFalseDeath, targetAtMost(figureHedged, 2)},
		usesClients: true,
		setupSteps:  []step{injectFault(slowProducerLinks, selectFraction(service.RoleGateway, 1))},
		steps:       []step{sleepForConfiguredDuration},
	},
}

var slowLeaderScenarios = []Scenario{
	newSlowLeaderScenario("leader-late", "The leader sends 50 ms late.", injectFault(voterDelay, firstLeader), sleepFor),
	newSlowLeaderScenario("leader-lossy", "The leader loses 3% of the packets that it sends.", injectFault(loseThreePercent, firstLeader), sleepFor),
	newSlowLeaderScenario("leader-small-link", "The leader's link carries only the load's event bytes, once.", injectFault(smallLink, firstLeader), sleepFor),
	newSlowLeaderScenario("leader-runs-half-time", "The leader runs for 250 ms in every 500 ms.", composeSteps(), func(duration time.Duration) step {
		const halfCycle = 250 * time.Millisecond
		return repeatSteps(int(duration/halfCycle/2), injectFor(halfCycle, pause, firstLeader), sleepFor(halfCycle))
	}),
	{
		Name:        "leader-pauses-once",
		Description: "The leader is paused for 900 ms.",
		Targets:     []Target{noFailedAppend, noElection, noFalseDeath, targetAtMost(figureAddedWait, 900), targetAtMost(figureSlowSeconds, 1)},
		usesClients: true,
		steps:       []step{pauseFirstLeader},
	},
	{
		Name:        "leader-machine-keeps-pausing",
		Description: "The voter that leads at first is paused for 900 ms, five times.",
		Targets: []Target{
			noFailedAppend, targetExactly(figureElections, 1), targetExactly(firstPrefix+figureElections, 0),
			targetExactly(settledPrefix+figureElections, 0), targetAtMost(settledPrefix+figureAddedWait, 50),
		},
		usesClients: true,
		steps:       []step{measurePhase(firstPrefix, pauseFirstLeader), pauseFirstLeader, measurePhase(settledPrefix, repeatSteps(3, pauseFirstLeader))},
	},
	{
		Name:        "every-leader-late",
		Description: "Whichever voter leads sends 50 ms late, for --duration.",
		Targets:     []Target{noFailedAppend, atMostOneChange},
		usesClients: true,
		steps:       []step{followLeader(voterDelay)},
	},
	{
		Name:        "all-voters-late",
		Description: "All voters send 50 ms late, for 15 s.",
		Targets:     []Target{noFailedAppend, noElection, noFalseDeath},
		usesClients: true,
		steps:       []step{injectFault(voterDelay, allVoters), sleepFor(15 * time.Second)},
	},
	smallLinksScenario,
}

var parentFaultScenarios = []Scenario{
	newParentScenario("follower-parent-paused", "is paused", injectFault(pause, firstFollower)),
	newParentScenario("follower-parent-late", "sends 300 ms late", injectFault(delayOutgoing(gatewayDelay), firstFollower)),
	newParentScenario("follower-parent-killed", "is killed", injectFault(kill, firstFollower)),
	newParentScenario("follower-parent-vanishes", "dies, and no packet reports it", vanishMembers(firstFollower)),
	{
		Name:             "follower-host-paused",
		Description:      "One of 15 hosts with two followers is paused, and it feeds other hosts. Packets to and from followers take 2 to 6 ms.",
		Targets:          []Target{noFailedAppend, noElection, unchangedLag},
		minFollowerCount: 30,
		followersPerHost: 2,
		setupSteps:       []step{injectFault(delayFollowerLinks, selectFraction(service.RoleFollower, 1)), sleepFor(settlingDuration)},
		steps:            []step{measureLag("", firstFollowerHost, injectFault(pause, firstFollowerHost), sleepFor(settlingDuration))},
	},
}

var firstFollowerHost = selectHosts(firstFollower)

// delayFollowerLinks delays what the selected members exchange with each other across hosts, and with the voters.
var delayFollowerLinks = fault{name: "delay links", keepsMembersAlive: true, getConditions: func(r *run, names []string) (conditions netfault.Conditions) {
	latency := netfault.Latency{Minimum: 2 * time.Millisecond, Jitter: 4 * time.Millisecond}
	hosts, voters := slices.Compact(r.listIPs(names)), r.listIPs(allVoters(r))
	conditions.Delays = []netfault.Delay{{Sources: voters, Destinations: hosts, Latency: latency}}
	for index := range hosts {
		others := slices.Concat(hosts[:index], hosts[index+1:], voters)
		conditions.Delays = append(conditions.Delays, netfault.Delay{Sources: hosts[index : index+1], Destinations: others, Latency: latency})
	}
	return conditions
}}

var (
	pauseFirstLeader  = composeSteps(injectFor(toleratedPause, pause, firstLeader), sleepFor(adaptationDuration))
	slowProducerLinks = degradeClientLinks(netfault.Latency{Minimum: 100 * time.Millisecond, Jitter: 40 * time.Millisecond}, 1)
)

func delayGateways(members selector) step {
	return composeSteps(injectFault(delayOutgoing(gatewayDelay), members), measureRecovery(members, gatewayDelay, sleepFor(observationDuration)))
}

func newHostScenario(name, description string, target Target, steps ...step) Scenario {
	return Scenario{
		Name: name, Description: description, Targets: []Target{noFailedAppend, noElection, noFalseDeath, target, unchangedLag},
		usesClients: true, usesRelays: true, hasSharedHosts: true,
		steps: []step{measureLag("", firstHost, steps...)},
	}
}

// newSlowLeaderScenario takes the step that starts a fault, and one that sustains it for a duration.
func newSlowLeaderScenario(name, description string, onset step, sustainFor func(time.Duration) step) Scenario {
	return Scenario{
		Name: name, Description: description, usesClients: true,
		Targets: []Target{noFailedAppend, atMostOneChange, targetAtMost(settledPrefix+figureP99Ratio, 1.5)},
		steps:   []step{onset, sustainFor(adaptationDuration), measurePhase(settledPrefix, sustainFor(observationDuration))},
	}
}

// newParentScenario also limits the Go client's lag once it should have moved. A reader that stays
// on a late follower would meet the first limit.
func newParentScenario(name, description string, onset step) Scenario {
	const moveMilliseconds = 500
	return Scenario{
		Name: name, Description: "A follower that feeds others " + description + ".",
		Targets:     []Target{noFailedAppend, noElection, unchangedLag, targetAtMost(figureTailLag, moveMilliseconds), targetAtMost(settledPrefix+figureTailLag, 200)},
		usesClients: true, minFollowerCount: minParentFollowerCount,
		setupSteps: []step{startClientTail(firstFollower)},
		steps: []step{measureLag("", firstFollower,
			onset, sleepFor(moveMilliseconds*time.Millisecond), measureLag(settledPrefix, firstFollower, sleepFor(observationDuration)))},
	}
}

// followLeader keeps injected on whichever voter leads, for Config.Duration.
func followLeader(injected fault) step {
	return func(r *run) error {
		var affected []string
		for deadline := time.Now().Add(r.config.Duration); time.Now().Before(deadline); {
			next := sleepFor(pollInterval)
			if leader := selectLeader(r); !slices.Equal(leader, affected) {
				next = composeSteps(injectFault(injected, selectNames(leader...)), healMembers(selectNames(affected...)))
				affected = leader
			}
			if err := next(r); err != nil {
				return err
			}
		}
		return nil
	}
}

func selectMostGateways(r *run) []string {
	return subtractNames(r.listNames(service.RoleGateway), selectFraction(service.RoleGateway, 10)(r))
}
