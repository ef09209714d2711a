package chaos

import (
	"context"
	"slices"
	"time"
)

// step is one part of a scenario. An error fails the run and skips the remaining steps.
type step func(r *run) error

func composeSteps(steps ...step) step {
	return func(r *run) error {
		for _, current := range steps {
			if err := context.Cause(r.ctx); err != nil {
				return err
			}
			if err := current(r); err != nil {
				return err
			}
		}
		return nil
	}
}

func repeatSteps(count int, steps ...step) step {
	var repeated []step
	for range count {
		repeated = append(repeated, steps...)
	}
	return composeSteps(repeated...)
}

// repeatForEach runs a step for one member after the other.
func repeatForEach(members selector, buildStep func(member selector) step) step {
	return func(r *run) error {
		var steps []step
		for _, name := range members(r) {
			steps = append(steps, buildStep(selectNames(name)))
		}
		return composeSteps(steps...)(r)
	}
}

func sleepFor(duration time.Duration) step {
	return func(r *run) error {
		select {
		case <-time.After(duration):
		case <-r.ctx.Done():
		}
		return context.Cause(r.ctx)
	}
}

// injectFault starts a fault that lasts until healMembers or the end of the scenario.
func injectFault(injected fault, members selector) step {
	return func(r *run) error { return r.injectFault(injected, members(r)) }
}

// injectFor starts a fault, and heals it after duration.
func injectFor(duration time.Duration, injected fault, members selector) step {
	return injectDuring(sleepFor(duration), injected, members)
}

// injectDuring starts a fault, and heals it after action, which must start no fault.
func injectDuring(action step, injected fault, members selector) step {
	return composeSteps(injectFault(injected, members), action, healNewestFault)
}

func healNewestFault(r *run) error {
	newest := r.activeFaults[len(r.activeFaults)-1:]
	return r.healFaults(newest, newest[0].names)
}

// healFault ends the oldest injection of injected, and leaves its members' other faults.
func healFault(injected fault) step {
	return func(r *run) error {
		oldest := r.activeFaults[slices.IndexFunc(r.activeFaults, func(active *activeFault) bool { return active.name == injected.name })]
		return r.healFaults([]*activeFault{oldest}, oldest.names)
	}
}

// healMembers ends every fault of the members.
func healMembers(members selector) step {
	return func(r *run) error { return r.healFaults(r.activeFaults, members(r)) }
}

// killPermanently kills members that the end of the scenario does not restart.
func killPermanently(members selector) step {
	return func(r *run) error {
		r.removedNames = append(r.removedNames, members(r)...)
		return r.injectFault(kill, members(r))
	}
}

func restartWithFlags(members selector, flags ...string) step {
	return func(r *run) error { return r.cluster.RestartWithFlags(flags, members(r)...) }
}
