package archive

import (
	"cmp"
	"context"
	"fmt"

	"github.com/quorlog/quorlog/internal/base/event"
)

// probeArchive checks that this voter could read the archive and add the next object.
func (a *Archiver) probeArchive(ctx context.Context, record Record) error {
	if base := a.voter.GetBase(); a.getReadCatalog().GetLast().End.Index < base.Index {
		_, err := a.listCatalog(ctx, base)
		if _, isRestored := a.voter.GetClusterID().GetRestoreOffset(); err != nil && isRestored && a.listSourceCatalog(ctx, base) {
			return nil
		}
		return err
	}
	if record.GetLast().Number > 0 {
		// A registration would make any store pass for the archive, so it follows the proof.
		if err := a.repairer.repairNewestObjects(ctx, record); err != nil {
			return err
		}
		if !a.isRegistered.Load() {
			if err := a.registerVoter(ctx); err != nil {
				return err
			}
		}
		return a.confirmManifest(ctx, record.Catalog, 0)
	}
	writer := a.newWriter(a.voter.GetClusterID())
	if !a.isRegistered.Load() || writer.checkRegistrations(ctx) != nil {
		if err := a.markUnconfirmedDirectory(ctx); err != nil {
			return err
		}
		if err := a.registerVoter(ctx); err != nil {
			return err
		}
		if err := writer.checkRegistrations(ctx); err != nil {
			return err
		}
	}
	return a.confirmManifest(ctx, Catalog{}, 0)
}

// listCatalog finds the objects of this voter's log through log position without the replicated state. That
// breaks a cycle: a lost state is rebuilt from the archive, whose catalog is in that state.
func (a *Archiver) listCatalog(ctx context.Context, logPosition event.LogPosition) (Catalog, error) {
	if listed := a.listedCatalog.Load(); listed != nil {
		if isFound, _ := a.reader.containsLogPosition(ctx, *listed, logPosition); isFound { // The listing repeats an error.
			return *listed, nil
		}
	}
	clusterID := a.voter.GetClusterID()
	listings, err := a.reader.ListClusters(ctx, clusterID)
	if err != nil {
		return Catalog{}, err
	}
	histories, err := a.reader.FindHistories(ctx, listings[clusterID])
	for _, catalog := range histories.Catalogs {
		isFound, readError := a.reader.containsLogPosition(ctx, catalog, logPosition)
		if err = cmp.Or(err, readError); isFound {
			// Beyond log position, this history may be a copy's.
			if logPosition.Index >= a.voter.GetBase().Index {
				a.listedCatalog.Store(&catalog)
			}
			return catalog, nil
		}
	}
	return Catalog{}, cmp.Or(err, histories.Damage,
		fmt.Errorf("the archive %s lacks this voter's log of cluster %s through offset %d; check --archive", a.config.Store, clusterID, logPosition.EndOffset))
}

// listSourceCatalog is listCatalog for a restored cluster before its first upload, whose log through base is in the objects of earlier clusters.
// It uses a catalog that ends exactly at base, because later objects may be of another history.
func (a *Archiver) listSourceCatalog(ctx context.Context, base event.LogPosition) (isFound bool) {
	listings, _ := a.reader.ListClusters(ctx, event.ClusterID{}) // The caller reports the error of listCatalog, and retries.
	for _, listing := range listings {
		for _, object := range listing.objects {
			if object.End.Index != base.Index {
				continue
			}
			if catalog, err := a.reader.LoadCatalog(ctx, object); err == nil && catalog.GetLast().End == base {
				a.listedCatalog.Store(&catalog)
				return true
			}
		}
	}
	return false
}
