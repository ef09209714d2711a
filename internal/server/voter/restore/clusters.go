package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// ClusterSummary describes a cluster in the archive or the directories, as their manifests and last batches state it.
type ClusterSummary struct {
	ClusterID string `json:"cluster_id"`
	// ParentID, ForkOffset and Purpose are as in archive.Manifest. IsRestored is also true for a cluster whose parent is unknown.
	IsRestored bool            `json:"restored,omitempty"`
	ParentID   string          `json:"parent_id,omitempty"`
	ForkOffset event.Offset    `json:"fork_offset,omitempty"`
	Purpose    archive.Purpose `json:"purpose,omitempty"`
	EndOffset  event.Offset    `json:"end_offset"`
	EndTime    time.Time       `json:"end_time,omitzero"`
	// ManifestTime is when the cluster last wrote its manifest.
	ManifestTime time.Time `json:"manifest_time,omitzero"`
	// Error, unless empty, is why the archive does not show the cluster's end.
	Error string `json:"error,omitempty"`
}

func (c *ClusterSummary) extendTo(endOffset event.Offset, endTime time.Time) {
	if endOffset > c.EndOffset || endOffset == c.EndOffset && endTime.After(c.EndTime) {
		c.EndOffset, c.EndTime = endOffset, endTime
	}
}

// listClusters reads the manifests, and returns the clusters in the order of their ends' times.
func (s *selection) listClusters(ctx context.Context, reader *archive.Reader) ([]ClusterSummary, error) {
	summaries := map[event.ClusterID]ClusterSummary{}
	for clusterID, listing := range s.listings {
		summary, err := s.summarizeArchive(ctx, reader, clusterID, listing)
		// Another cluster's keys may be off limits. addArchive fails if they are the selected one's.
		if objectstore.IsAccessDenied(err) || errors.Is(err, archive.ErrDamaged) {
			summary.Error = err.Error()
		} else if err != nil {
			return nil, err
		}
		summaries[clusterID] = summary
	}
	for _, current := range s.opened {
		if clusterID := current.survivor.ClusterID; !clusterID.IsZero() {
			summary := summaries[clusterID]
			summary.extendTo(current.last.EndOffset, getEndTime(current.last))
			summaries[clusterID] = summary
		}
	}
	for clusterID, summary := range summaries {
		summary.ClusterID = clusterID.String()
		_, summary.IsRestored = clusterID.GetRestoreOffset()
		summaries[clusterID] = summary
	}
	return slices.SortedFunc(maps.Values(summaries), func(a, b ClusterSummary) int {
		return cmp.Or(a.EndTime.Compare(b.EndTime), cmp.Compare(a.ClusterID, b.ClusterID))
	}), nil
}

func (s *selection) summarizeArchive(ctx context.Context, reader *archive.Reader, clusterID event.ClusterID, listing archive.Listing) (ClusterSummary, error) {
	if listing.HasManifest {
		manifest, err := reader.ReadManifest(ctx, clusterID)
		if err == nil {
			s.manifests[clusterID] = manifest
			return ClusterSummary{
				ParentID: manifest.ParentID, ForkOffset: manifest.ForkOffset, Purpose: manifest.Purpose,
				EndOffset: manifest.LastObject.EndOffset, EndTime: manifest.LastObject.EndTime, ManifestTime: manifest.UpdateTime,
			}, nil
		} else if !errors.Is(err, archive.ErrDamaged) {
			return ClusterSummary{}, err
		}
	}
	histories, err := reader.FindHistories(ctx, listing)
	end := append(histories.Catalogs, archive.Catalog{})[0].GetLast().End
	return ClusterSummary{EndOffset: end.EndOffset, EndTime: getEndTime(end)}, cmp.Or(err, histories.Damage)
}

// findUnreplacedParent returns the parent of a cluster whose `cluster create` or `cluster fork` ended before it had superseded that parent.
func (s *selection) findUnreplacedParent(clusterID event.ClusterID) (parentID event.ClusterID, exists bool) {
	manifest := s.manifests[clusterID]
	parentID, err := event.ParseClusterID(manifest.ParentID)
	return parentID, err == nil && manifest.AwaitsSuccession && !slices.Contains(s.listings[parentID].SuccessorIDs, clusterID)
}

// listUnreplacedAncestors returns the clusters that the selected one was to replace and has not, its parent first.
func (s *selection) listUnreplacedAncestors() (ancestorIDs []event.ClusterID) {
	for id, exists := s.findUnreplacedParent(s.clusterID); exists && !slices.Contains(ancestorIDs, id); id, exists = s.findUnreplacedParent(id) {
		ancestorIDs = append(ancestorIDs, id)
	}
	return ancestorIDs
}

// listSuccessors returns the other clusters that a successor of the selected one supersedes: listUnreplacedAncestors,
// and those that the archive shows to have replaced or begun to replace any of them, or one of those in turn.
func (s *selection) listSuccessors() []event.ClusterID {
	foundIDs := append([]event.ClusterID{s.clusterID}, s.listUnreplacedAncestors()...)
	for i := 0; i < len(foundIDs); i++ {
		parentID := foundIDs[i]
		successorIDs := slices.Clone(s.listings[parentID].SuccessorIDs)
		for clusterID, manifest := range s.manifests {
			if manifest.ParentID == parentID.String() && manifest.Purpose != archive.PurposeRehearsal {
				successorIDs = append(successorIDs, clusterID)
			}
		}
		for _, successorID := range successorIDs {
			if !slices.Contains(foundIDs, successorID) && !slices.Contains(s.manifests[parentID].OverriddenSuccessors, successorID.String()) {
				foundIDs = append(foundIDs, successorID)
			}
		}
	}
	return slices.SortedFunc(slices.Values(foundIDs[1:]), func(a, b event.ClusterID) int { return bytes.Compare(a[:], b[:]) })
}

// buildLineage returns the lineage of the restored cluster. A rehearsal's does not depend on the manifests, which may still change.
func (s *selection) buildLineage(purpose archive.Purpose, plan *Result) archive.Lineage {
	lineage := archive.Lineage{ParentID: s.clusterID, ForkOffset: plan.EndOffset, Purpose: purpose}
	if purpose == archive.PurposeSupersede {
		lineage.EarlierSuccessorIDs = s.listSuccessors()
		lineage.PlannedEndOffset = max(plan.ProvenEndOffset, s.manifests[s.clusterID].GetEndOffset())
		lineage.SearchedIndex = max(s.provenEndIndex, s.listings[s.clusterID].GetEndIndex(), s.manifests[s.clusterID].LastObject.EndIndex)
	}
	return lineage
}

// checkSupersededStopped keeps a wrong archive.PurposeSupersede in a drill from ending production.
func (s *selection) checkSupersededStopped(ctx context.Context, reader *archive.Reader, config Config) error {
	supersededIDs, addresses := append(s.listSuccessors(), s.clusterID), map[string]bool{}
	for _, clusterID := range supersededIDs {
		for _, voter := range s.manifests[clusterID].Voters {
			addresses[voter.Address] = true
		}
	}
	for _, current := range s.sources {
		if current.survivor != nil {
			for _, address := range current.survivor.Addresses {
				addresses[address] = true
			}
		}
	}
	hasAddresses := slices.ContainsFunc(s.sources, func(current *source) bool { return current.survivor != nil && len(current.survivor.Addresses) > 0 })
	if _, hasManifest := s.manifests[s.clusterID]; !hasManifest && !hasAddresses && !config.AttestsStopped {
		cause := "it has no intact manifest, as with v0.3.0 and earlier"
		if config.Store == nil {
			cause = "there is no --archive with its manifest"
		}
		return fmt.Errorf("cluster %s may still be running: %s, and no --source has its voters' addresses. "+
			"--supersede would make it refuse appends, at the latest after its upgrade. Pass --rehearsal if this is a drill, "+
			"or stop its voters and pass --attest-stopped", s.clusterID, cause)
	}
	checks, ctx := errgroup.WithContext(ctx)
	for address := range addresses {
		checks.Go(func() error {
			statedID, err := config.ProbeVoter(ctx, address)
			if err != nil {
				return fmt.Errorf("--supersede needs the voters of cluster %s to be stopped: %w", s.clusterID, err)
			} else if clusterID, _ := event.ParseClusterID(statedID); slices.Contains(supersededIDs, clusterID) {
				return archive.NewRunningParentError(clusterID, "a voter answers at "+address)
			}
			return nil
		})
	}
	if config.Store != nil {
		for _, clusterID := range supersededIDs {
			checks.Go(func() error { return reader.CheckClusterStopped(ctx, clusterID) })
		}
	}
	return checks.Wait()
}
