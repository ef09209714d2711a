package member

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// ErrWrongCluster ends a follower or gateway whose selection the seeds dispute. The caller must not run the role again:
// either the selection was wrong, or another cluster has reused outdated addresses, and only the operator knows which.
var ErrWrongCluster = errors.New("most addresses in --join are in another cluster than the one that this member joined")

// selectionReview is what one survey of the seeds says about the cluster that a member follows.
type selectionReview struct {
	// dissenting lists the seeds of other clusters, unless more seeds agree with the member.
	dissenting []string
	// isConfirmed is true if a majority of all seeds agrees with the member, and isOverruled if the seeds that follow one copy's leader, or a leader with another cluster ID, are one.
	isConfirmed, isOverruled bool
}

// compareSelection takes own without an origin, because the seeds may report the leaders before and after a failover.
func compareSelection(own seedReport, reports []seedReport, seedCount int) (review selectionReview) {
	agreeingCount, otherIDCount := 0, 0
	var dissentingReports []seedReport
	for _, report := range reports {
		if report.contradicts(own) {
			review.dissenting = append(review.dissenting, report.address)
			// A seed without a leader may only have missed a move of this member's voters, or a restore. One of v0.1.0 names none.
			if report.clusterID != own.clusterID && (report.origin != nil || report.isVersion1) {
				otherIDCount++
			} else if report.origin != nil {
				dissentingReports = append(dissentingReports, report)
			}
		} else if report.namesVoter() {
			agreeingCount++
		}
	}
	if agreeingCount > len(review.dissenting) {
		review.dissenting = nil
	}
	review.isConfirmed = 2*agreeingCount > seedCount
	review.isOverruled = 2*(chooseCluster(dissentingReports, seedCount).supportCount+otherIDCount) > seedCount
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
		review := compareSelection(seedReport{clusterID: h.Identity.ClusterID(), voters: h.Uplink.GetStatedVoters()}, h.surveySeeds(ctx, addresses), len(addresses))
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
