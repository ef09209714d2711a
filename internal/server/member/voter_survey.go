package member

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// voterSurveyTimeout bounds the age of the answers on which IsServedByOtherVoters decides.
const voterSurveyTimeout = 2 * time.Second

// IsServedByOtherVoters reports whether a majority of Config.Voters, without this member, serves clusterID. It does not need Serve.
func (h *Host) IsServedByOtherVoters(ctx context.Context, clusterID event.ClusterID) bool {
	ctx, cancel := context.WithTimeout(ctx, voterSurveyTimeout)
	defer cancel()
	dialer := h.Dialer
	dialer.AcceptsAnyCluster = true
	statuses := make([]service.Status, len(h.Config.Voters))
	var requests sync.WaitGroup
	for i, voter := range h.Config.Voters {
		if voter.Name == h.Config.Name {
			continue
		}
		requests.Go(func() {
			var status service.Status
			if _, err := dialAndFetchDocument(ctx, dialer, voter.Address, clientproto.KindStatus, &status); err == nil && status.Name == voter.Name {
				statuses[i] = status
			}
		})
	}
	requests.Wait()
	return hasServingMajority(statuses, clusterID)
}

// hasServingMajority takes one status for each voter, which is zero if that voter did not answer.
// It requires a leader, and a majority of verified voters in its term. A voter with known damage does not count, because it may lack the unreadable batch.
func hasServingMajority(statuses []service.Status, clusterID event.ClusterID) bool {
	servingCounts, hasLeader := map[event.Term]int{}, map[event.Term]bool{}
	for _, status := range statuses {
		isLeader := status.State == service.StateLeader
		if hasDamage(&status) || status.ClusterID != clusterID.String() || !status.HasQuorum || !isLeader && status.State != service.StateReplica {
			continue
		}
		servingCounts[status.Term]++
		if hasLeader[status.Term] = hasLeader[status.Term] || isLeader; hasLeader[status.Term] && servingCounts[status.Term] > len(statuses)/2 {
			return true
		}
	}
	return false
}

// hasDamage reads the warnings only of released versions that lack Status.IsDamaged.
func hasDamage(status *service.Status) bool {
	return status.IsDamaged || status.MaxFeatureLevel < wire.FeatureLevel5 &&
		slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, service.DamageWarningPart) })
}

// FindRunningVoter returns the address of one of voters that answers with this member's cluster ID, or "".
func (h *Host) FindRunningVoter(ctx context.Context, voters []service.Endpoint) (address string) {
	ctx, cancel := context.WithTimeout(ctx, voterSurveyTimeout)
	defer cancel()
	var addresses []string
	for _, voter := range voters {
		addresses = append(addresses, voter.Address)
	}
	h.surveyAddresses(ctx, addresses, func(report seedReport) {
		if report.clusterID == h.Identity.ClusterID() && report.Role == service.RoleVoter {
			address = report.address
		}
	})
	return address
}
