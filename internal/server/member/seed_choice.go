package member

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// seedReport is the answer of one address in --join.
type seedReport struct {
	address, name string
	// clusterID is zero, origin is nil and voters is empty while the seed does not know them.
	clusterID event.ClusterID
	origin    *service.LeaderIdentity
	voters    service.VoterSet
	// formerAddresses is service.Status.FormerVoterAddresses.
	formerAddresses []string
	// statesFormerAddresses is false for a seed of v0.2.0 or earlier.
	statesFormerAddresses bool
	// isVersion1 is true for a seed of v0.1.0, which never reports an origin or voters.
	isVersion1 bool
}

func (r seedReport) namesVoter() bool { return r.origin != nil || len(r.voters) > 0 }

// listVoters returns the latest address of each voter that the seed names.
func (r seedReport) listVoters() []service.Endpoint {
	voters := slices.Clone(r.voters)
	if r.origin != nil {
		voters = append(voters, r.origin.Leader)
	}
	slices.Reverse(voters)
	isListed := map[string]bool{}
	return slices.DeleteFunc(voters, func(voter service.Endpoint) bool {
		isOutdated := isListed[voter.Name]
		isListed[voter.Name] = true
		return isOutdated
	})
}

// contradicts reports whether the seeds are in two clusters, or in two copies of one.
func (r seedReport) contradicts(other seedReport) bool {
	if !r.clusterID.IsZero() && !other.clusterID.IsZero() && r.clusterID != other.clusterID {
		return true
	}
	if r.origin != nil && other.origin != nil {
		return r.origin.Leader != other.origin.Leader
	}
	return r.voters.Contradicts(other.voters)
}

// mayBeNamesake reports whether r is from a voter that has its address in stated, and other addresses for most voters.
// It may be a copy's, and only the uplink can compare its incarnation.
func (r seedReport) mayBeNamesake(stated service.VoterSet) bool {
	return r.voters.Contradicts(stated) && slices.ContainsFunc(r.voters, func(voter service.Endpoint) bool { return voter.Name == r.name && slices.Contains(stated, voter) })
}

// supports reports whether r leads to the same voters as candidate. Without a leader, the cluster ID of r does
// not matter: the seed may be one of those voters, on the wrong data directory.
func (r seedReport) supports(candidate seedReport) bool {
	if r.origin != nil && candidate.origin != nil {
		return !r.contradicts(candidate)
	}
	return r.origin == nil && len(r.voters) > 0 && len(candidate.voters) > 0 && !r.voters.Contradicts(candidate.voters)
}

// seedChoice is the cluster that the seeds indicate.
type seedChoice struct {
	// chosen names no voter if no seed stands out. Its origin is nil if that cluster has no known leader.
	chosen seedReport
	// foreign lists the addresses whose reports contradict chosen.
	foreign []string
	// majorityID is the cluster ID of a majority of all seeds, or zero.
	majorityID event.ClusterID
	// supportCount is the number of seeds that support chosen.
	supportCount int
	// isTied is true if equally many seeds support other voters or another leader, and isFinal if a majority of all seeds supports one leader.
	isTied, isFinal bool
	// isOutnumbered is true if as many other seeds know no leader as support the chosen one. They may be about to elect another.
	isOutnumbered bool
}

// chooseCluster prefers the cluster ID of a majority of all seedCount seeds, then the voters or the leader that
// most seeds support, and then a report with a leader.
func chooseCluster(reports []seedReport, seedCount int) (choice seedChoice) {
	countReports := func(isCounted func(seedReport) bool) int {
		return len(slices.DeleteFunc(slices.Clone(reports), func(report seedReport) bool { return !isCounted(report) }))
	}
	var majority seedReport
	for _, report := range reports {
		if !report.clusterID.IsZero() && 2*countReports(func(other seedReport) bool { return other.clusterID == report.clusterID }) > seedCount {
			majority.clusterID = report.clusterID
		}
	}
	countSupport := func(candidate seedReport) int {
		if candidate.contradicts(majority) {
			return 0
		}
		return countReports(func(other seedReport) bool { return other.supports(candidate) })
	}
	choice.chosen, choice.majorityID = majority, majority.clusterID
	for _, report := range reports {
		if count := countSupport(report); count > choice.supportCount || count > 0 && count == choice.supportCount && choice.chosen.origin == nil && report.origin != nil {
			choice.supportCount, choice.chosen = count, report
		}
	}
	for _, report := range reports {
		if report.contradicts(choice.chosen) {
			choice.foreign = append(choice.foreign, report.address)
			choice.isTied = choice.isTied || choice.supportCount > 0 && countSupport(report) == choice.supportCount && !report.supports(choice.chosen)
		}
	}
	if choice.chosen.origin == nil {
		choice.chosen.clusterID = majority.clusterID
	}
	choice.isFinal = choice.chosen.origin != nil && 2*choice.supportCount > seedCount
	choice.isOutnumbered = choice.chosen.origin != nil &&
		countReports(func(report seedReport) bool { return report.origin == nil && !report.supports(choice.chosen) }) >= choice.supportCount
	return choice
}

// confirmsLeader reports whether a running member may try the chosen leader. A seed in a copy of the
// cluster may be the only one that answers, so a minority counts only if isAccepted: if it has agreed before.
func (c seedChoice) confirmsLeader(isAccepted bool) bool {
	return c.chosen.origin != nil && (c.isFinal || isAccepted && !c.isTied && !c.isOutnumbered)
}
