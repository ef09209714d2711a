package chaos

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// isLearner holds for a process that has a voter's name and not its slot.
var isLearner = statusCondition{"a learner", func(s service.Status) bool {
	return !s.IsReady && slices.ContainsFunc(s.Warnings, func(warning string) bool { return strings.Contains(warning, "is a learner") })
}}

// startReplacement starts a second machine with the name of one voter and an empty disk. It runs
// until the end of the run.
func startReplacement(voter selector) step {
	return func(r *run) error {
		original := r.cluster.GetMember(voter(r)[0])
		r.replacement = r.planSecondMachine(original)
		r.replacement.isExitFatal = true
		return r.startSecondMachine(original.Name, r.replacement)
	}
}

func expectReadyReplacement(r *run) error { return r.waitForStatus(r.replacement.Member, isRecovered) }

func expectWaitingReplacement(r *run) error { return r.waitForStatus(r.replacement.Member, isLearner) }

func (r *run) assignVoter(name, address string) error {
	return runCommand("voters", "assign", name, "--address", address, "--timeout", progressTimeout.String())(r)
}

// assignSecondMachines runs the commands for all the voters at once.
func assignSecondMachines(voters selector) step {
	return func(r *run) error {
		var commands errgroup.Group
		for _, name := range voters(r) {
			address := r.secondMachines[name].Address
			commands.Go(func() error { return r.assignVoter(name, address) })
		}
		return commands.Wait()
	}
}

// moveVoters gives each of the voters a new IP address, one after the other. Selectors and network faults then name the new process.
func moveVoters(voters selector, keepsDisk bool) step {
	return func(r *run) error {
		return applyToEach(func(r *run, member localcluster.Member) error {
			address := netip.MustParseAddrPort(r.planSecondMachine(member).Address)
			r.logf("move   %s to %s", member.Name, address)
			return r.cluster.MoveVoter(r.ctx, member.Name, address, keepsDisk)
		})(r, voters(r))
	}
}

// expectListedReplacement waits until a gateway has the new machine's address.
func expectListedReplacement(r *run) error {
	replacementURL := r.replacement.HTTPURL
	return r.waitUntil("the new machine in gossip", func() error {
		members, err := r.cluster.ListMembers().FilterByRole(service.RoleGateway)[0].FetchMembers(r.ctx)
		if err == nil && !slices.ContainsFunc(members, func(m service.Member) bool { return m.HTTPURL == replacementURL && m.State == service.Alive }) {
			return fmt.Errorf("no live member has the URL %s", replacementURL)
		}
		return err
	})
}
