package member

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/service"
)

// splitSeeds returns the number of addresses that agree with chosen, or are silent and among its voters, and the other addresses.
func splitSeeds(chosen seedReport, reports []seedReport, addresses []string) (ownCount int, others []string) {
	others = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		if index := slices.IndexFunc(reports, func(report seedReport) bool { return report.address == address }); index >= 0 {
			return !reports[index].contradicts(seedReport{voters: chosen.voters}) && (reports[index].origin == nil || reports[index].clusterID == chosen.clusterID)
		}
		return slices.ContainsFunc(chosen.voters, func(voter service.Endpoint) bool { return voter.Address == address })
	})
	return len(addresses) - len(others), others
}

// checkMinorityChoice returns why the member must wait, if chosen may be a copy of the cluster that most addresses stand for.
func (h *Host) checkMinorityChoice(ctx context.Context, chosen seedReport, reports []seedReport, addresses []string) error {
	ownCount, others := splitSeeds(chosen, reports, addresses)
	if len(others) <= ownCount {
		return nil
	}
	voterReports := h.surveyAddresses(ctx, chosen.listVoterAddresses(), func(voterReports []seedReport) bool {
		return checkFormerAddresses(chosen, voterReports, ownCount, others) == nil
	})
	return checkFormerAddresses(chosen, voterReports, ownCount, others)
}

func (r seedReport) listVoterAddresses() (addresses []string) {
	for _, voter := range r.listVoters() {
		addresses = append(addresses, voter.Address)
	}
	return addresses
}

// haveMovedSingly reports whether most of chosen's voters follow its leader, and none of those lists any of stated as a former address.
// The voters of a copy do, except for those that got an empty disk.
func haveMovedSingly(chosen seedReport, voterReports []seedReport, stated service.VoterSet) bool {
	voterCount, witnessCount := len(chosen.listVoters()), 0
	for _, report := range voterReports {
		if report.origin == nil || !report.statesFormerAddresses || report.contradicts(chosen) {
			continue
		}
		if slices.ContainsFunc(stated, func(voter service.Endpoint) bool { return slices.Contains(report.formerAddresses, voter.Address) }) {
			return false
		}
		witnessCount++
	}
	return 2*witnessCount > voterCount
}

// checkFormerAddresses takes the results of splitSeeds. An address counts against chosen if all of its voters that
// have answered list it as a former one. A voter that does not has stayed verified while the others moved.
func checkFormerAddresses(chosen seedReport, voterReports []seedReport, ownCount int, others []string) error {
	former, hasLeader := slices.Clone(others), false
	for _, report := range voterReports {
		// A voter without a leader may not have met its peers, and so cannot know of their addresses yet.
		if (report.origin != nil || report.isVersion1) && !report.contradicts(seedReport{clusterID: chosen.clusterID, voters: chosen.voters}) {
			hasLeader = true
			former = slices.DeleteFunc(former, func(address string) bool { return !slices.Contains(report.formerAddresses, address) })
		}
	}
	switch {
	case !hasLeader:
		return fmt.Errorf("most addresses in --join do not answer, and the voters that %s names have no leader or do not answer; this member joins when either changes", chosen.address)
	case len(former) > ownCount:
		return fmt.Errorf("the cluster at %s may be a copy of one at %s, so this member waits for those addresses in --join; "+
			"if the voters have moved from there, restart this member with their new addresses in --join", chosen.address, strings.Join(former, ", "))
	}
	return nil
}
