package restore

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// inspectOtherClusters returns the other restored clusters that may share the start of the selected log. Without
// Config.ClusterID, it fails if the archive has events of a cluster that may have replaced the selected one.
func (s *selection) inspectOtherClusters(ctx context.Context, reader *archive.Reader, config Config) (relatedIDs []event.ClusterID, _ error) {
	first, err := s.findFirstLogPosition()
	if err != nil {
		return nil, err
	}
	s.first = first
	last := branch(s.sources).getLast()
	var choices []string
	for clusterID, listing := range s.listings {
		_, isRestored := clusterID.GetRestoreOffset()
		if clusterID == s.clusterID || !isRestored && !s.sharesVoterName(listing) {
			continue
		}
		histories, err := reader.FindHistories(ctx, listing)
		isRelated, isContained := isRestored, false
		if err == nil && isRestored && first.Index > 0 {
			isRelated, err = reader.MayContainLogPosition(ctx, histories, first)
		}
		if err == nil {
			isContained, err = reader.ContainsHistories(ctx, s.catalog, histories)
		}
		// The operator has chosen, so a denial hides no choice. As with damage, that cluster may be related.
		if objectstore.IsAccessDenied(err) && !config.ClusterID.IsZero() {
			isRelated, err = isRestored, nil
		}
		if err != nil {
			return nil, err
		}
		if isRelated {
			relatedIDs = append(relatedIDs, clusterID)
		}
		// A later cluster of the same voters may have started an empty log.
		otherLast := append(histories.Catalogs, archive.Catalog{})[0].GetLast().End
		if !isContained && (isRelated || s.sharesVoterName(listing) && otherLast.Timestamp > last.Timestamp) {
			choices = append(choices, describeChoice(otherLast, fmt.Sprint("--cluster-id ", clusterID)))
		}
	}
	if len(choices) > 0 && config.ClusterID.IsZero() {
		choices = append(choices, describeChoice(last, fmt.Sprintf("--cluster-id %s (the --source directories)", s.clusterID)))
		slices.Sort(choices)
		return nil, fmt.Errorf("%s has events of another cluster that may have replaced that of --source; choose one of the clusters:%s", config.Store, strings.Join(choices, ""))
	}
	for _, current := range s.opened {
		if slices.Contains(s.skipped, current.name) {
			relatedIDs = append(relatedIDs, current.survivor.ClusterID)
		}
	}
	return relatedIDs, nil
}

// findFirstLogPosition describes the first batch of the log, which a restored cluster shares with its source. It is zero if no copy has it.
func (s *selection) findFirstLogPosition() (event.LogPosition, error) {
	// The archive is the last source, and has only committed batches.
	for _, current := range slices.Backward(s.sources) {
		if err := current.skipThrough(0); err != nil {
			return event.LogPosition{}, err
		}
		if current.head != nil && current.head.Index() == 1 {
			return current.head.LogPosition(), nil
		}
	}
	return event.LogPosition{}, nil
}

func (s *selection) sharesVoterName(listing archive.Listing) bool {
	return slices.ContainsFunc(s.sources, func(current *source) bool {
		return current.survivor != nil && slices.Contains(listing.ListVoterNames(), current.survivor.Name)
	})
}

// selectSibling returns the one of relatedIDs with the lowest restore offset, if a successor of source that starts at log position
// would otherwise have a higher one. That cluster's readers have seen other events from that offset on.
func selectSibling(source event.ClusterID, logPosition event.LogPosition, relatedIDs []event.ClusterID) (sibling event.ClusterID) {
	lowestOffset, _ := event.NewClusterID(source, logPosition).GetRestoreOffset()
	for _, clusterID := range relatedIDs {
		if offset, isRestored := clusterID.GetRestoreOffset(); isRestored && offset < lowestOffset {
			sibling, lowestOffset = clusterID, offset
		}
	}
	return sibling
}
