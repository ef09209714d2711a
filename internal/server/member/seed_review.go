package member

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

// ErrWrongCluster ends a follower or gateway that must select its cluster again. The caller runs the role anew,
// because the member's cluster ID, log, gossip and client connections all belong to the other cluster.
var ErrWrongCluster = fmt.Errorf("%w, because most addresses in --join are in another cluster than the one that it joined", service.ErrRestarting)

// selectionReview is what one survey of the seeds says about the cluster that a member follows.
type selectionReview struct {
	// dissenting lists the seeds of other clusters, unless more seeds agree with the member.
	dissenting []string
	// isConfirmed is true if a majority of all seeds agrees with the member, and isOverruled if one agrees on another cluster.
	isConfirmed, isOverruled bool
}

// compareSelection takes own without an origin, because the seeds may report the leaders before and after a failover.
func compareSelection(own seedReport, reports []seedReport, seedCount int) (review selectionReview) {
	agreeingCount := 0
	var dissentingReports []seedReport
	for _, report := range reports {
		if report.contradicts(own) {
			dissentingReports, review.dissenting = append(dissentingReports, report), append(review.dissenting, report.address)
		} else if report.namesVoter() {
			agreeingCount++
		}
	}
	if agreeingCount > len(dissentingReports) {
		review.dissenting = nil
	}
	review.isConfirmed = 2*agreeingCount > seedCount
	review.isOverruled = 2*chooseCluster(dissentingReports, seedCount).supportCount > seedCount
	return review
}

// reviewSelection surveys the seeds after a provisional selection. It returns nil once they confirm it or ctx ends,
// and ErrWrongCluster if they overrule it within provisionalPeriod.
func (h *Host) reviewSelection(ctx context.Context) error {
	if !h.isSelectionProvisional {
		return nil
	}
	addresses, startTime := h.listSeedAddresses(), time.Now()
	for {
		interval := min(max(time.Since(startTime)/reviewAgeDivisor, minReviewInterval), maxReviewInterval)
		if !notify.Sleep(ctx, backoff.AddJitter(interval, rand.Float64())) {
			return nil
		}
		// Without a leader, the member's own addresses may be outdated; searchLostLeader handles that.
		if h.Uplink.GetOrigin() == nil {
			continue
		}
		reports := h.surveySeeds(ctx, addresses)
		review := compareSelection(seedReport{clusterID: h.Identity.ClusterID(), voters: h.Uplink.GetStatedVoters()}, reports, len(addresses))
		dissenting := strings.Join(review.dissenting, ", ")
		switch {
		case review.isOverruled && h.Uplink.GetOrigin() != nil && time.Since(startTime) < provisionalPeriod:
			return fmt.Errorf("%w: %s", ErrWrongCluster, dissenting)
		case dissenting != "":
			h.seedWarning.Store(new(fmt.Sprintf("the members at %s are in another cluster than this member, or in a copy of it; "+
				"remove the wrong cluster's addresses from --join, and restart this member", dissenting)))
		default:
			h.seedWarning.Store(nil)
		}
		if review.isConfirmed {
			return nil
		}
	}
}
