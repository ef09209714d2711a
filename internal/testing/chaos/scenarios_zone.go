package chaos

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

const (
	// figureSurvivorWait is figureAddedWait for the Go clients whose gateway has no fault.
	figureSurvivorWait = "survivor_added_wait_ms"
	// figureDisplaced is the share of the Go clients that are not on their first configured gateway at the end.
	figureDisplaced = "displaced_client_percent"
	// returnPrefix names the figures of the time in which a lost zone restarts.
	returnPrefix = "return_"

	zoneCount = 3
	// zoneRecoveryDuration is the time from the loss of a zone until latency should be normal.
	zoneRecoveryDuration = 5 * time.Second
	// restartGroupCount groups of gateways and followers restart one after the other.
	restartGroupCount = 4
)

var zoneScenarios = []Scenario{
	newZoneScenario("zone-vanishes", "The leader's zone, one of three, dies, and no packet reports it. Unless --heal-without-load is set, it then returns.",
		selectZones(firstLeader), restartZone),
	// The zone's other voter stays, because a third lost voter would end the quorum.
	newZoneScenario("zone-vanishes-after-leader", "The leader and its zone's gateways and followers vanish, 18 s after the previous leader's host did.",
		func(r *run) []string {
			return append(subtractNames(selectZones(firstLeader)(r), allVoters(r)), firstLeader(r)...)
		}, composeSteps(),
		vanishMembers(firstLeader), sleepFor(18*time.Second-clientControlDuration), expectNewLeader),
	{
		Name:        "rolling-restart-all",
		Description: "Every member gets SIGTERM, drains and restarts: gateways and followers a quarter at a time, and then each voter, the leader last.",
		Targets:     []Target{noFailedAppend, atMostOneChange, noFalseDeath, targetAtMost(figureWorstWait, 500), targetAtMost(figureDisplaced, 1)},
		usesClients: true, usesRelays: true, hasSharedHosts: true, zoneCount: zoneCount, minFollowerCount: zoneCount,
		memberFlags: map[service.Role][]string{
			service.RoleGateway: {"--drain-timeout", "4s"}, service.RoleFollower: {"--drain-timeout", "4s"}, service.RoleVoter: {"--drain-timeout", "500ms"},
		},
		steps: []step{restartGroups, repeatForEach(selectVoters("BCDEA"), restartGracefully), measureDisplacedClients},
	},
}

func newZoneScenario(name, description string, lostMembers selector, lastStep step, setupSteps ...step) Scenario {
	return Scenario{
		Name: name, Description: description, setupSteps: setupSteps,
		Targets: []Target{
			noFailedAppend, targetExactly(figureElections, 1), noFalseDeath,
			targetAtMost(figureSurvivorWait, 500), targetAtMost(figureAddedWait, 1000), targetAtMost(settledPrefix+figureP99, 100),
		},
		usesClients: true, usesRelays: true, hasSharedHosts: true, zoneCount: zoneCount, minFollowerCount: zoneCount,
		steps: []step{
			measureSurvivorWait(lostMembers, vanishMembers(lostMembers), sleepFor(zoneRecoveryDuration)),
			measurePhase(settledPrefix, sleepFor(2*time.Second)), expectNewLeader, expectProgress, lastStep,
		},
	}
}

// selectZones names every member that shares a zone with one of members.
func selectZones(members selector) selector {
	return func(r *run) []string {
		var zones []string
		for _, name := range members(r) {
			zones = append(zones, r.cluster.GetMember(name).Zone)
		}
		return filterNames(selectAllMembers(r), func(name string) bool { return slices.Contains(zones, r.cluster.GetMember(name).Zone) })
	}
}

func restartZone(r *run) error {
	if r.config.HealsWithoutLoad {
		return nil
	}
	return measurePhase(returnPrefix, healMembers(selectZones(firstLeader)), expectReadyCluster)(r)
}

// measureSurvivorWait adds figureSurvivorWait.
func measureSurvivorWait(lostMembers selector, steps ...step) step {
	return addPhaseMeasurement(composeSteps(steps...), func(r *run, observed *observations, phase window) {
		survivors := subtractNames(r.listNames(service.RoleGateway), lostMembers(r))
		control := observed.timeline.MeasureServerWaits(r.controlWindow.start, r.controlWindow.end, survivors)
		measured := observed.timeline.MeasureServerWaits(phase.start-loadgen.SlowAppendLatency, phase.end, survivors)
		r.result.Figures[figureSurvivorWait] = Figure(measured.Worst - control.Worst)
	})
}

func restartGracefully(members selector) step {
	return composeSteps(injectFor(0, terminate, members), func(r *run) error {
		const maxConcurrentPolls = 16
		var polls errgroup.Group
		polls.SetLimit(maxConcurrentPolls)
		for _, name := range members(r) {
			polls.Go(func() error {
				return r.pollUntil(name+" ready", func() error { return isRecovered.checkMember(r.ctx, r.cluster.GetMember(name)) })
			})
		}
		return polls.Wait()
	})
}

func restartGroups(r *run) error {
	var steps []step
	for group := range restartGroupCount {
		var names []string
		for _, role := range []service.Role{service.RoleGateway, service.RoleFollower} {
			all := r.listNames(role)
			names = append(names, all[group*len(all)/restartGroupCount:(group+1)*len(all)/restartGroupCount]...)
		}
		steps = append(steps, restartGracefully(selectNames(names...)))
	}
	return composeSteps(steps...)(r)
}

// measureDisplacedClients adds figureDisplaced, once it is 0 or the clients have had time for several attempts to return.
func measureDisplacedClients(r *run) error {
	const maxReturnDuration = 15 * time.Second
	for deadline := time.Now().Add(maxReturnDuration); r.load.MeasureDisplacedPercent() > 0 && time.Now().Before(deadline); {
		if err := sleepFor(10 * pollInterval)(r); err != nil {
			return err
		}
	}
	r.result.Figures[figureDisplaced] = Figure(r.load.MeasureDisplacedPercent())
	return nil
}
