package chaos

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/testing/chaos/netfault"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// memberAction changes the named members.
type memberAction func(r *run, names []string) error

// fault is a condition of members that lasts from its injection until it is healed.
// Each function may be nil.
type fault struct {
	name        string
	start, stop memberAction
	// getConditions returns the fault's effect on the network.
	getConditions func(r *run, names []string) netfault.Conditions
	// isDisabling means that an affected voter cannot help to commit a new append.
	isDisabling bool
	// endsProcess means that an affected member has a new process after healing.
	endsProcess bool
	// keepsMembersAlive means that gossip would be wrong to list an affected member as dead.
	keepsMembersAlive bool
	// stepsClock means that an affected member's wall clock is wrong.
	stepsClock bool
	// onsetDelay is how long after its injection the fault may take to have its full effect.
	onsetDelay time.Duration
}

// activeFault is a fault with the members that still have it.
type activeFault struct {
	fault
	names     []string
	startTime clock.Instant
}

// FaultInterval records when members had a fault, in seconds from the start of the load.
type FaultInterval struct {
	Fault        string   `json:"fault"`
	Members      []string `json:"members"`
	StartSeconds float64  `json:"start_seconds"`
	EndSeconds   float64  `json:"end_seconds"`

	keepsMembersAlive bool
}

func describeFault(name string, members []string) string {
	if len(members) > voterCount {
		return fmt.Sprintf("%s: %s and %d more", name, members[0], len(members)-1)
	}
	return name + ": " + strings.Join(members, ", ")
}

func (r *run) injectFault(injected fault, names []string) error {
	if len(names) == 0 {
		return fmt.Errorf("the cluster has no member for the fault %q; raise --followers or --gateways", injected.name)
	}
	r.logf("inject %s", describeFault(injected.name, names))
	r.activeFaults = append(r.activeFaults, &activeFault{injected, names, clock.Now()})
	if injected.start != nil {
		if err := injected.start(r, names); err != nil {
			return err
		}
	}
	if err := r.updateNetwork(); err != nil {
		return err
	}
	r.updateOutage()
	return nil
}

// healFaults ends each of faults on those of its members that are in names.
func (r *run) healFaults(faults []*activeFault, names []string) error {
	for _, active := range slices.Backward(slices.Clone(faults)) {
		remaining := subtractNames(active.names, names)
		healed := subtractNames(active.names, remaining)
		if len(healed) == 0 {
			continue
		}
		r.logf("heal   %s", describeFault(active.name, healed))
		r.recordFault(active, healed)
		active.names = remaining
		r.updateOutage()
		if active.stop != nil {
			if err := active.stop(r, healed); err != nil {
				return err
			}
		}
	}
	r.activeFaults = slices.DeleteFunc(r.activeFaults, func(active *activeFault) bool { return len(active.names) == 0 })
	return r.updateNetwork()
}

func (r *run) recordFault(active *activeFault, names []string) {
	r.result.Faults = append(r.result.Faults, FaultInterval{
		Fault: active.name, Members: names, keepsMembersAlive: active.keepsMembersAlive,
		StartSeconds: r.getElapsed(active.startTime).Seconds(), EndSeconds: r.getElapsed(clock.Now()).Seconds(),
	})
}

func (r *run) updateNetwork() error {
	var total netfault.Conditions
	for _, active := range r.activeFaults {
		if active.getConditions != nil {
			conditions := active.getConditions(r, active.names)
			total.Drops, total.Caps = append(total.Drops, conditions.Drops...), append(total.Caps, conditions.Caps...)
			total.Delays = append(total.Delays, conditions.Delays...)
		}
	}
	return r.network.SetConditions(total)
}

func (r *run) hasFault(name string, isMatch func(fault) bool) bool {
	return slices.ContainsFunc(r.activeFaults, func(active *activeFault) bool {
		return isMatch(active.fault) && slices.Contains(active.names, name)
	})
}

// updateOutage records the intervals in which one majority of the voters stays disabled. If the
// disabled voters change, a majority may sync an append one after another, and so commit it.
// It must run after a fault takes effect, and before one ends.
func (r *run) updateOutage() {
	var disabledSet uint
	for bit, name := range slices.Sorted(slices.Values(r.voterNames)) {
		if r.secondMachines[name] == nil && r.hasFault(name, func(f fault) bool { return f.isDisabling }) {
			disabledSet |= 1 << bit
		}
	}
	start := clock.Now()
	for _, active := range r.activeFaults {
		start = max(start, active.startTime.Add(active.onsetDelay))
	}
	for voterSet := range uint(1 << voterCount) {
		index, isOpen := r.openOutageIndexes[voterSet]
		switch isDisabledMajority := bits.OnesCount(voterSet) == voterCount/2+1 && voterSet&^disabledSet == 0; {
		case isDisabledMajority && !isOpen:
			r.openOutageIndexes[voterSet] = len(r.outages)
			r.outages = append(r.outages, checker.Outage{Start: start, End: clock.Never})
		case !isDisabledMajority && isOpen:
			r.outages[index].End = clock.Now()
			delete(r.openOutageIndexes, voterSet)
		}
	}
}
