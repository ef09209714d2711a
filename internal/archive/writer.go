package archive

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment"
)

// Writer adds objects to the archive of one cluster.
type Writer struct {
	*Reader
	ClusterID  event.ClusterID
	VoterNames []string
	pacing     pacing
	// throttle is nil if the caller bounds its own attempts.
	throttle *uploadThrottle
	// checkOtherObject, unless nil, proves the store in place of the preceding object, which a trim may have deleted.
	checkOtherObject func(context.Context) error
}

// AddObject stores and verifies the committed batches that follow catalog, and returns the
// Catalog that ends with them.
func (w Writer) AddObject(ctx context.Context, catalog Catalog, batches []event.Batch) (Catalog, error) {
	if err := segment.CheckContinuity(catalog.GetLast().End, batches); err != nil {
		return Catalog{}, err
	}
	if err := w.checkStoreIdentity(ctx, catalog); err != nil {
		return Catalog{}, err
	}
	throttle := cmp.Or(w.throttle, new(uploadThrottle))
	if err := throttle.admitUpload(ctx); err != nil {
		return Catalog{}, err
	}
	index, contents := buildObject(catalog, batches)
	extended := index.extendCatalog(w.ClusterID)
	upload := startTransfer(ctx, index.computeRequiredRate(), w.pacing)
	defer upload.finish()
	contents.LimitRate = upload.wrapReader
	if err := w.store.PutObject(upload.ctx, extended.GetLast().GetKey(), contents); err != nil {
		return Catalog{}, newOutageError(w.store, err)
	}
	return extended, throttle.verifyUpload(ctx, func(ctx context.Context) error {
		var checks errgroup.Group
		checks.Go(func() error { return w.scanObject(ctx, extended.GetLast(), w.pacing, func([]event.Batch) {}) })
		// A directory that was unmounted since the first check has taken the object on the local disk.
		checks.Go(func() error { return w.checkPredecessor(ctx, catalog) })
		return checks.Wait()
	})
}

// checkPredecessor is checkStoreIdentity, and also fails for a truncated object. That object then
// stays the newest, which is repaired at once.
func (w Writer) checkPredecessor(ctx context.Context, catalog Catalog) error {
	if last := catalog.GetLast(); last.Number > 0 && w.checkOtherObject == nil {
		return w.probeObject(ctx, last)
	}
	return w.checkStoreIdentity(ctx, catalog)
}

// checkStoreIdentity verifies that this voter's store is the cluster's archive: it has the
// preceding object or, before the first, the registrations of a majority. Otherwise a voter with
// a directory on its own disk would record objects that vanish with its host.
func (w Writer) checkStoreIdentity(ctx context.Context, catalog Catalog) error {
	if w.checkOtherObject != nil {
		return w.checkOtherObject(ctx)
	}
	if last := catalog.GetLast(); last.Number > 0 {
		_, err := w.fetchIndex(ctx, last)
		return err
	}
	return w.checkRegistrations(ctx)
}
