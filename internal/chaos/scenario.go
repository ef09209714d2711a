// Package chaos runs a real cluster under load, injects faults, and checks what the clients
// recorded against the promises. Its functions must run after sandbox.Initialize.
//
// A Scenario is a list of steps. Most steps apply a fault to the members that a selector names.
package chaos

import (
	"fmt"
	"slices"
)

// Scenario is a named schedule of faults, with the figures that it should achieve.
type Scenario struct {
	Name        string
	Description string
	Targets     []Target

	// steps run in order after the warm-up. Faults that they leave active are healed afterwards.
	steps []step
	// appendsToVoters connects producers to the voters too, and so to any deposed leader.
	appendsToVoters bool
	// hasMemoryDisks puts each data directory on its own tmpfs, which fillDisk needs.
	hasMemoryDisks bool
	// losesLog means that the cluster must never again answer a leader read.
	losesLog bool
}

// ListScenarios returns every scenario.
func ListScenarios() []Scenario {
	return slices.Concat(crashScenarios, diskScenarios, failoverScenarios, randomScenarios)
}

// FindScenario returns the scenario with the given name.
func FindScenario(name string) (Scenario, error) {
	for _, scenario := range ListScenarios() {
		if scenario.Name == name {
			return scenario, nil
		}
	}
	return Scenario{}, fmt.Errorf("no scenario is named %q; see `quorlog-chaos list`", name)
}
