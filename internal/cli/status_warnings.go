package cli

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func (v *voterReport) listWarnings() (warnings []string) {
	if v.Status == nil {
		return []string{fmt.Sprintf("%s is unreachable: %s", v.Name, strings.TrimPrefix(v.Error, client.ErrUnreachable.Error()+": "))}
	}
	for _, warning := range v.Warnings {
		warnings = append(warnings, v.Name+": "+warning)
	}
	return warnings
}

// listReleaseWarnings covers the start of an upgrade, when no voter can name the members of the older release.
func listReleaseWarnings(voters []voterReport) []string {
	var names []string
	for _, voter := range voters {
		if voter.Status == nil {
			continue
		} else if voter.MaxFeatureLevel >= wire.MaxFeatureLevel {
			return nil
		}
		names = append(names, voter.Name)
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the voters %q run an older release than this command; once one is upgraded, it names the other members of that release", names)}
}

// listSharedHostWarnings ignores loopback addresses, which only a development cluster uses.
func listSharedHostWarnings(voters []voterReport) (warnings []string) {
	namesByHost := map[string][]string{}
	for _, voter := range voters {
		if host, _, err := net.SplitHostPort(voter.Address); err == nil && host != "localhost" && !net.ParseIP(host).IsLoopback() {
			namesByHost[host] = append(namesByHost[host], voter.Name)
		}
	}
	for _, host := range slices.Sorted(maps.Keys(namesByHost)) {
		if names := namesByHost[host]; len(names) > 1 {
			warnings = append(warnings, fmt.Sprintf("%s share the host %s and can fail together; run each voter on its own host", strings.Join(names, ", "), host))
		}
	}
	return warnings
}

// listLearnerWarnings gives both remedies, because a replacement that waits and a voter that has been replaced are both learners.
func (r *clusterReport) listLearnerWarnings() (warnings []string) {
	for _, learner := range r.Learners {
		remedy := "to give it a slot, see `quorlog voters assign --help`; otherwise stop it"
		if slot := r.Assignments.FindSlot(learner.Name); slot >= 0 {
			remedy = fmt.Sprintf("if it is to replace the voter at %s, run `quorlog voters assign %s --address %s`; if it has been replaced, stop it",
				r.Assignments[slot].Address, learner.Name, learner.Address)
		}
		warnings = append(warnings, fmt.Sprintf("%s at %s is a learner and does not vote; %s", learner.Name, learner.Address, remedy))
	}
	return warnings
}

// fetchGatewayWarnings returns each warning of the live gateways once. Only a gateway knows of its clients' expired tokens and lost records.
func fetchGatewayWarnings(ctx context.Context, cluster *client.Client, members []client.Member) (warnings []string) {
	var addresses []string
	for _, member := range members {
		if member.Role == service.RoleGateway && member.State == service.Alive {
			addresses = append(addresses, member.Address)
		}
	}
	namesByWarning := map[string][]string{}
	for _, gateway := range fetchStatuses(ctx, cluster, addresses) {
		if gateway.Status != nil {
			for _, warning := range gateway.Warnings {
				namesByWarning[warning] = append(namesByWarning[warning], gateway.Name)
			}
		}
	}
	for warning, names := range namesByWarning {
		subject := slices.Min(names)
		if len(names) > 1 {
			subject += fmt.Sprintf(" and %d more", len(names)-1)
		}
		warnings = append(warnings, subject+": "+warning)
	}
	slices.Sort(warnings)
	return warnings
}
