package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// CheckNewCluster returns nil if voters without data may form a cluster. They may not while the
// archive holds a cluster that had the same voters: their disks are then lost, and an empty log
// would give that cluster's offsets and request IDs to other events.
func (a *Archiver) CheckNewCluster(ctx context.Context) error {
	listings, err := a.reader.ListClusters(ctx, event.ClusterID{})
	var earlierIDs, otherIDs []string
	for clusterID, listing := range listings {
		isEarlier := slices.Contains(a.config.listAbandonedIDs(), clusterID.String())
		if err == nil && !isEarlier {
			isEarlier, err = a.reader.mayHaveHadVoter(ctx, clusterID, listing, a.config.VoterAddresses)
		}
		if isEarlier {
			earlierIDs = append(earlierIDs, clusterID.String())
		} else {
			otherIDs = append(otherIDs, clusterID.String())
		}
	}
	slices.Sort(earlierIDs)
	switch {
	case err != nil:
		return fmt.Errorf("this voter has no data, and forms no new cluster until it can check that the archive holds no earlier log: %w", err)
	case slices.ContainsFunc(earlierIDs, func(id string) bool { return !slices.Contains(a.config.listAbandonedIDs(), id) }):
		return fmt.Errorf("this voter has no data, and the archive %s holds an earlier cluster of these voters; start the voters that have their data, "+
			"or run `quorlog restore`. To start an empty log instead, restart every voter with --abandon-clusters %s", a.config.Store, strings.Join(earlierIDs, ","))
	case len(otherIDs) > 0:
		a.config.Logger.Warn("this voter has no data and may form a new cluster; the clusters in the archive had other voter names or addresses", "cluster_ids", otherIDs)
	}
	return nil
}
