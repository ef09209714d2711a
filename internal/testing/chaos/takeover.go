package chaos

import (
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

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

func expectWaitingReplacement(r *run) error {
	return r.waitForStatus(r.replacement.Member, needsAttestation)
}

func attestReplacement(voter selector) step {
	return func(r *run) error {
		return runCommand("recover", "--servers", r.replacement.Address, "--take-over", voter(r)[0])(r)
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
