package archive

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// A derived object can be rebuilt from the log, so no catalog lists it, and its reader verifies it.
// Its key must not start with a cluster ID.

// ReadDerivedRange returns exactly length bytes of a derived object. Its error wraps
// objectstore.ErrMissing if the store lacks them.
func (a *Archiver) ReadDerivedRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return a.derivedReader.readRange(ctx, key, offset, length)
}

// WriteDerivedObject creates or replaces a derived object, at a rate that yields to commits.
func (a *Archiver) WriteDerivedObject(ctx context.Context, key string, contents []byte) error {
	upload := startTransfer(ctx, 0, pacing{a.config.Scheduler, background.ClassKeyIndexCopy})
	defer upload.finish()
	if err := a.config.Store.PutObject(upload.ctx, key, objectstore.Contents{Parts: [][]byte{contents}, LimitRate: upload.wrapReader}); err != nil {
		return newOutageError(a.config.Store, err)
	}
	return nil
}
