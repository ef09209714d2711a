package chaos

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/service"
)

const (
	// maxLongRunRate stores 13 GB in ten minutes.
	maxLongRunRate       = 7000
	maxPartitionDuration = 2 * time.Minute
	killCount            = 5
	killDuration         = 2 * time.Second
	// settlingDuration keeps the catch-up of a healed member out of the next control window.
	settlingDuration = 1500 * time.Millisecond
)

var stabilityTargets = []Target{noElection, noFalseDeath}

var membershipScenarios = slices.Concat(
	listMemberFailureScenarios(service.RoleVoter, selectVoters("B")),
	listMemberFailureScenarios(service.RoleFollower, selectFirst(service.RoleFollower, 1)),
	listMemberFailureScenarios(service.RoleGateway, selectFirst(service.RoleGateway, 1)),
	[]Scenario{{
		Name:        "no-fault",
		Description: "Nothing fails, in the windows of the *-killed scenarios. It shows the noise of p99_ratio.",
		Targets:     []Target{noElection, noFalseSuspicion, unchangedP99, targetAtMost(figureHedged, 2)},
		usesClients: true,
		steps:       []step{compareLatency(killCount, killDuration, sleepFor(killDuration))},
	}, {
		Name:        "gossip-packet-loss",
		Description: "5% of the packets between members are lost, for --duration.",
		Targets:     stabilityTargets,
		maxRate:     maxLongRunRate,
		steps:       []step{injectFault(loseFivePercent, selectAllMembers), sleepForConfiguredDuration},
	}, {
		Name:        "gossip-cpu-starvation",
		Description: "5% of the gateways run for only 50 ms in every 3 s, for --duration.",
		Targets:     stabilityTargets,
		maxRate:     maxLongRunRate,
		steps:       []step{starveMembers(someGateways)},
	}, {
		Name:          "gossip-mass-join",
		Description:   "Five in six gateways join at once, and the cluster runs for --duration.",
		Targets:       stabilityTargets,
		maxRate:       maxLongRunRate,
		joinsGateways: true,
		steps:         []step{startDeferredMembers, measureConvergence(figureJoin), sleepForConfiguredDuration},
		logsViews:     true,
	}, {
		Name:        "gossip-partition",
		Description: "Half of the members are cut off for --duration, but at most 2 minutes.",
		Targets:     []Target{targetAtMost(figureMerge, 10_000)},
		logsViews:   true,
		steps: []step{
			func(r *run) error {
				return injectFor(min(r.config.Duration, maxPartitionDuration), partition, selectMinorityHalf)(r)
			},
			measureConvergence(figureMerge),
		},
	}},
)

func listMemberFailureScenarios(role service.Role, member selector) []Scenario {
	repeatFault := func(roundCount int, duration time.Duration, injected fault) step {
		return compareLatency(roundCount, duration, composeSteps(measureDetection(member), injectFault(injected, member), sleepFor(duration)),
			healMembers(member), expectReadyCluster, sleepFor(settlingDuration))
	}
	targets := []Target{noElection, unchangedP99}
	if role == service.RoleGateway {
		targets = append(targets, noFailedAppend, gatewayFaultWait)
	}
	return []Scenario{{
		Name:        fmt.Sprintf("%s-killed", role),
		Description: fmt.Sprintf("One %s, not the leader, is killed, five times.", role),
		Targets:     append([]Target{targetAtMost(figureDetection, 1000)}, targets...),
		usesClients: true,
		logsViews:   true,
		steps:       []step{repeatFault(killCount, killDuration, kill)},
	}, {
		Name:        fmt.Sprintf("%s-paused", role),
		Description: fmt.Sprintf("One %s, not the leader, is paused for 5.5 s, twice.", role),
		Targets:     append([]Target{targetAtMost(figureDetection, 5000)}, targets...),
		usesClients: true,
		logsViews:   true,
		steps:       []step{repeatFault(2, 5500*time.Millisecond, pause)},
	}, {
		Name:        fmt.Sprintf("%s-silent", role),
		Description: fmt.Sprintf("All links of one %s, not the leader, drop silently.", role),
		Targets:     []Target{noElection, targetAtMost(figureDetection, 5000)},
		usesClients: true,
		logsViews:   true,
		steps:       []step{measureDetection(member), injectFault(isolate, member), sleepFor(5500 * time.Millisecond)},
	}}
}

func selectMinorityHalf(r *run) []string {
	return slices.Concat(selectVoters("DE")(r), selectFraction(service.RoleFollower, 2)(r), selectFraction(service.RoleGateway, 2)(r))
}

func sleepForConfiguredDuration(r *run) error { return sleepFor(r.config.Duration)(r) }

func startDeferredMembers(r *run) error {
	r.logf("start  the remaining members")
	return r.cluster.StartDeferredMembers()
}

// starveMembers gives the members a sixtieth of the time, in turns, for Config.Duration. They stop for
// longer than a probe and the shortest suspicion together, so each is accused several times a minute.
func starveMembers(members selector) step {
	const cycleDuration, runDuration = 3 * time.Second, 50 * time.Millisecond
	runDutyCycles := func(r *run, names []string) error {
		var cycles errgroup.Group
		for index, name := range names {
			stopMember := func(r *run) error { return r.cluster.Pause(name) }
			schedule := composeSteps(
				sleepFor(cycleDuration*time.Duration(index)/time.Duration(len(names))),
				repeatSteps(max(1, int(r.config.Duration/cycleDuration)), stopMember, sleepFor(cycleDuration-runDuration), grantTimeSlice(name, runDuration)),
			)
			cycles.Go(func() error { return schedule(r) })
		}
		return cycles.Wait()
	}
	return injectFor(0, fault{name: "starve CPU", start: runDutyCycles, stop: pause.stop, keepsMembersAlive: true}, members)
}
