package archive

import (
	"context"
	"fmt"
)

// probeArchive checks that this voter could read the archive and add the next object.
func (a *Archiver) probeArchive(ctx context.Context, record Record) error {
	if a.getReadCatalog().GetLast().End.Index < a.voter.GetBase().Index {
		return a.listCatalog(ctx)
	}
	if record.GetLast().Number > 0 {
		return a.repairNewestObjects(ctx, record)
	}
	writer := a.newWriter(a.voter.GetClusterID())
	if writer.checkStoreIdentity(ctx, Catalog{}) == nil {
		return nil
	}
	if err := writer.RegisterVoter(ctx, a.config.Name); err != nil {
		return err
	}
	return writer.checkStoreIdentity(ctx, Catalog{})
}

// listCatalog breaks a cycle: a lost replicated state is rebuilt from the archive, whose catalog
// is in that state.
func (a *Archiver) listCatalog(ctx context.Context) error {
	newest, err := a.reader.ListNewestObjects(ctx)
	if err != nil {
		return err
	}
	object, exists := newest[a.voter.GetClusterID()]
	if !exists {
		return fmt.Errorf("the archive %s has no object of cluster %s; check --archive", a.config.Store, a.voter.GetClusterID())
	}
	catalog, err := a.reader.LoadCatalog(ctx, object)
	if err == nil {
		a.listedCatalog.Store(&catalog)
	}
	return err
}
