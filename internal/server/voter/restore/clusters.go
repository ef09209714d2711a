package restore

import (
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

// listSuccessors returns the clusters that the archive shows to have replaced the selected one.
func (s *selection) listSuccessors() (successorIDs []string) {
	for _, successorID := range s.listings[s.clusterID].SuccessorIDs {
		successorIDs = append(successorIDs, successorID.String())
	}
	for _, manifest := range s.manifests {
		if manifest.ParentID == s.clusterID.String() && manifest.Purpose != archive.PurposeRehearsal {
			successorIDs = append(successorIDs, manifest.ClusterID)
		}
	}
	slices.Sort(successorIDs)
	return slices.DeleteFunc(slices.Compact(successorIDs), func(id string) bool {
		return slices.Contains(s.manifests[s.clusterID].OverriddenSuccessors, id)
	})
}

// checkParentStopped keeps a wrong archive.PurposeSupersede in a drill from ending production.
func (s *selection) checkParentStopped(ctx context.Context, reader *archive.Reader, config Config) error {
	addresses := map[string]bool{}
	for _, voter := range s.manifests[s.clusterID].Voters {
		addresses[voter.Address] = true
	}
	for _, current := range s.sources {
		if current.survivor != nil {
			for _, address := range current.survivor.Addresses {
				addresses[address] = true
			}
		}
	}
	checks, ctx := errgroup.WithContext(ctx)
	for address := range addresses {
		checks.Go(func() error {
			clusterID, err := config.ProbeVoter(ctx, address)
			if err != nil {
				return fmt.Errorf("--supersede needs the voters of cluster %s to be stopped: %w", s.clusterID, err)
			} else if clusterID == s.clusterID.String() {
				return archive.NewRunningParentError(s.clusterID, "a voter answers at "+address)
			}
			return nil
		})
	}
	if config.Store != nil {
		checks.Go(func() error { return reader.CheckClusterStopped(ctx, s.clusterID) })
	}
	return checks.Wait()
}
