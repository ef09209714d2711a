package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

const (
	// formationDirectory has an object for each voter name that has tried to form a cluster.
	formationDirectory = "formation"
	// formationTimeout is how long one check waits for the other voters' objects there.
	formationTimeout = 2 * time.Second
)

// CheckNewCluster returns nil if voters without data may form a cluster. They may not while the
// archive holds a cluster that had the same voters: their disks are then lost, and an empty log
// would give that cluster's offsets and request IDs to other events.
// sharesArchive permits that.
func (a *Archiver) CheckNewCluster(ctx context.Context, sharesArchive bool) error {
	earlierIDs, err := a.listEarlierClusters(ctx)
	if err == nil && (earlierIDs == nil || sharesArchive) && a.config.IsDirectory() && len(a.config.VoterNames) > 1 {
		// The directory may have been mounted since the first listing.
		if err = a.checkSharedDirectory(ctx); err == nil {
			earlierIDs, err = a.listEarlierClusters(ctx)
		}
	}
	switch {
	case err != nil:
		return fmt.Errorf("this voter has no data, and forms no new cluster until it can check that the archive holds no earlier log: %w", err)
	case earlierIDs != nil && !sharesArchive:
		return fmt.Errorf("this voter has no data, and the archive %s holds an earlier cluster with these voter names, %s; start the voters that have their data, "+
			"or run `quorlog restore`. To start an empty log instead, add --share-archive", a.config.Store, strings.Join(earlierIDs, ", "))
	}
	return nil
}

// listEarlierClusters returns the clusters that may have had one of these voters.
// It compares no addresses, because new hosts with empty disks have new ones. v0.1.0 registered no names for a restored cluster.
func (a *Archiver) listEarlierClusters(ctx context.Context) (earlierIDs []string, _ error) {
	listings, err := a.reader.ListClusters(ctx, event.ClusterID{})
	isVoter := func(name string) bool { return slices.Contains(a.config.VoterNames, name) }
	for clusterID, listing := range listings {
		if len(listing.voterNames) == 0 || slices.ContainsFunc(listing.voterNames, isVoter) {
			earlierIDs = append(earlierIDs, clusterID.String())
		}
	}
	slices.Sort(earlierIDs)
	return earlierIDs, err
}

// checkSharedDirectory verifies that a majority of the voters uses this voter's directory. An unmounted
// mount point is as empty as a new archive, but no other host writes to it.
func (a *Archiver) checkSharedDirectory(ctx context.Context) error {
	if err := a.config.Store.PutObject(ctx, path.Join(formationDirectory, a.config.Name), objectstore.NewTextContents(a.config.Name)); err != nil {
		return newOutageError(a.config.Store, err)
	}
	for deadline := time.Now().Add(formationTimeout); ; {
		missingNames, err := a.reader.listMissingNames(ctx, formationDirectory, a.config.VoterNames)
		if err != nil || 2*len(missingNames) < len(a.config.VoterNames) {
			return err
		}
		if time.Now().After(deadline) || !notify.Sleep(ctx, pollInterval) {
			return newUnsharedStoreError(a.config.Store, missingNames)
		}
	}
}
