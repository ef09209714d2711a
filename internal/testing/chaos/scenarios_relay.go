package chaos

import (
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// minRelayedGatewayCount exceeds the number of relays, each gateway here having its own address.
const minRelayedGatewayCount = 40

var relayScenarios = []Scenario{
	newRelayFailureScenario("relay-killed", "A gateway that relays the appends of others is killed.", injectFault(kill, selectRelay), sleepFor(3*time.Second)),
	newRelayFailureScenario("relay-pauses", "A gateway that relays the appends of others is paused for 900 ms, three times.",
		repeatSteps(3, injectFor(toleratedPause, pause, selectRelay), sleepFor(time.Second))),
	{
		Name:        "relay-late",
		Description: "A gateway that relays the appends of others sends 300 ms late, until it is not ready, and then recovers.",
		Targets:     []Target{noFailedAppend, noElection, targetAtMost(figureGatewayGap, 200)},
		usesRelays:  true,
		steps: []step{
			injectFault(delayOutgoing(gatewayDelay), selectRelay), expectStatus(isSlowGateway, selectRelay),
			expectStatus(isRecovered, selectRelayUsers), measureGatewayGap(selectRelayUsers),
		},
	},
	{
		Name:        "relay-leader-fails",
		Description: "While gateways use relays, the leader is paused for 900 ms and later killed.",
		Targets:     []Target{noFailedAppend, targetExactly(figureElections, 1), targetAtMost(figureGap, 950)},
		usesRelays:  true,
		steps: []step{
			injectFor(toleratedPause, pause, firstLeader), sleepFor(1200 * time.Millisecond),
			injectFault(kill, firstLeader), expectNewLeader, expectProgress, sleepFor(1500 * time.Millisecond),
		},
	},
}

var isSlowGateway = statusCondition{"not ready, because it is slow", func(s service.Status) bool {
	return !s.IsReady && slices.ContainsFunc(s.Warnings, func(warning string) bool { return strings.HasPrefix(warning, service.SlowGatewayWarning) })
}}

func newRelayFailureScenario(name, description string, steps ...step) Scenario {
	return Scenario{
		Name: name, Description: description, usesRelays: true,
		Targets: []Target{noFailedAppend, noElection, targetAtMost(figureGatewayGap, 100)},
		steps:   append(steps, measureGatewayGap(selectRelayUsers)),
	}
}

func selectRelay(r *run) []string {
	relayName, _ := r.findBusiestRelay()
	return []string{relayName}
}

func selectRelayUsers(r *run) []string {
	_, userNames := r.findBusiestRelay()
	return userNames
}

// findBusiestRelay returns the relay that the most gateways select while all are alive.
func (r *run) findBusiestRelay() (relayName string, userNames []string) {
	var gateways []service.Endpoint
	for _, name := range r.listNames(service.RoleGateway) {
		gateways = append(gateways, service.Endpoint{Name: name, Address: r.cluster.GetMember(name).Address})
	}
	users := map[string][]string{}
	for _, gateway := range gateways {
		if name := forward.SelectRelay(gateway.Name, gateways, nil).Name; name != "" {
			if users[name] = append(users[name], gateway.Name); len(users[name]) > len(userNames) {
				relayName, userNames = name, users[name]
			}
		}
	}
	return relayName, userNames
}
