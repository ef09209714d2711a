// Package chaos runs a real cluster under load, injects faults, and checks what the clients
// recorded against the promises. Its functions must run after sandbox.Initialize.
//
// A Scenario is a list of steps. Most steps apply a fault to the members that a selector names.
package chaos

import (
	"fmt"
	"path"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// Scenario is a named schedule of faults, with the figures that it should achieve.
type Scenario struct {
	Name        string
	Description string
	Targets     []Target

	// steps run in order after the warm-up. Faults that they leave active are healed afterwards.
	steps []step
	// setupSteps run before the baseline of latency is taken.
	setupSteps []step
	// finalSteps run after the cluster has recovered and the load has stopped.
	finalSteps []step
	// hasLargeIndex gives voters the index memory of `serve`, and not the smaller one of `dev`.
	hasLargeIndex bool
	// memberFlags are further flags of `serve` for each role.
	memberFlags map[service.Role][]string
	// maxRate, unless 0, lowers Config.Rate so that a long run fits the disk.
	maxRate int
	// minBytesPerSecond enlarges the events if Config.Rate has fewer bytes.
	minBytesPerSecond int
	// overloadsCluster means that the steps raise the load until the cluster falls behind.
	overloadsCluster bool
	// saturatesMachine means that the steps' own generators leave this process short of CPU time.
	saturatesMachine bool
	// logsViews has every member log each change of its member list, and not only its own suspicion reports.
	logsViews bool
	// joinsGateways leaves five in six gateways to startDeferredMembers.
	joinsGateways bool
	// hasPrebuiltLog starts the voters on Config.PrebuiltLog.
	hasPrebuiltLog bool
	// indexedIDCount, unless 0, is the size of the filler log that the scenario builds if it has no prebuilt log.
	indexedIDCount int
	// hasLaggingVoter gives one voter none of that log, and leaves it to startDeferredMembers.
	hasLaggingVoter bool
	// hasForeignDirectories builds those of other clusters first. Random faults then include operators' mistakes.
	hasForeignDirectories bool
	// appendsToVoters connects producers to the voters too, and so to any deposed leader.
	appendsToVoters bool
	// usesRelays makes the gateways use relays, which they otherwise do only across hosts.
	usesRelays bool
	// hasSharedHosts gives the gateways of each of up to hostCount hosts one IP address.
	hasSharedHosts bool
	// zoneCount, unless 0, spreads the hosts over zones.
	zoneCount int
	// followersPerHost consecutive followers share one IP address. The default is 1.
	followersPerHost int
	// usesClients sends the load through Go clients with default settings, unless Config.Protocol is set.
	usesClients bool
	// hasFsyncFaults must be set beside usesClients if a step stalls or fails fsync.
	hasFsyncFaults bool
	// minFollowerCount and minGatewayCount raise the counts of Config.
	minFollowerCount, minGatewayCount int
	// hasMemoryDisks puts each data directory on its own tmpfs, which fillDisk needs.
	hasMemoryDisks bool
	// windowBytes, unless 0, turns archiving on. It is the local window unless Config.WindowBytes is set.
	windowBytes int64
	// longLivedMembers, unless nil, get no random fault that ends their process.
	longLivedMembers selector
	// losesLog means that the cluster must never again answer a leader read.
	losesLog bool
}

func (s Scenario) addTarget(target Target) Scenario {
	s.Targets = append(slices.Clip(s.Targets), target)
	return s
}

func (s Scenario) allowFsyncFaults() Scenario {
	s.hasFsyncFaults = true
	return s
}

// interceptsFsync is false for most loads of Go clients, and for a storm. An intercepted call waits for a goroutine of this
// process, so the clients' runnable goroutines would delay every commit, and each delay would add more of them.
func (s Scenario) interceptsFsync() bool {
	return !s.usesClients && !s.saturatesMachine || s.hasFsyncFaults
}

// ListScenarios returns every scenario.
func ListScenarios() []Scenario {
	return slices.Concat(crashScenarios, diskScenarios, mistakeScenarios, failoverScenarios, slowScenarios, zoneScenarios, relayScenarios, membershipScenarios, prebuiltLogScenarios, loadScenarios, indexScenarios, archiveScenarios, smallDiskScenarios, kafkaScenarios, randomScenarios, soakScenarios)
}

// FindScenarios returns the scenarios whose names match a shell pattern.
func FindScenarios(pattern string) ([]Scenario, error) {
	scenarios := slices.DeleteFunc(ListScenarios(), func(scenario Scenario) bool {
		isMatch, _ := path.Match(pattern, scenario.Name) // A malformed pattern matches nothing.
		return !isMatch
	})
	if len(scenarios) == 0 {
		return nil, fmt.Errorf("no scenario matches %q; see `quorlog-chaos list`", pattern)
	}
	return scenarios, nil
}
