package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// indexStore implements dedup.ObjectStore.
type indexStore struct {
	reader *rangeReader
	// scheduler, unless nil, paces all transfers.
	scheduler *background.Scheduler
}

// GetIndexReader returns a reader of the archived request ID index that is not paced.
func (r *Reader) GetIndexReader() dedup.ObjectReader { return indexStore{reader: r.rangeReader} }

// NewIndexReader returns the reader for lookups of request IDs. It has its own slots, so that they delay no read of the log.
func (a *Archiver) NewIndexReader() dedup.ObjectReader {
	return indexStore{reader: newRangeReader(a.config.Store, readTimeout)}
}

func (s indexStore) waitForBudget(ctx context.Context, byteCount int, requiredRate float64) error {
	if s.scheduler == nil {
		return nil
	}
	return s.scheduler.WaitForBudget(ctx, background.Step{Class: background.ClassArchivedIndex, ByteCount: byteCount, RequiredRate: requiredRate})
}

func (s indexStore) ReadRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := s.waitForBudget(ctx, int(length), 0); err != nil {
		return nil, err
	}
	contents, err := s.reader.readRange(ctx, key, offset, length)
	if errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("%w: %w", dedup.ErrDamagedObject, err)
	}
	return contents, err
}

// WriteObject reads the object back, from the store and not from this host's cache.
func (s indexStore) WriteObject(ctx context.Context, key string, contents []byte) error {
	store := s.reader.store
	upload := startTransfer(ctx, 0, pacing{s.scheduler, background.ClassArchivedIndex})
	defer upload.finish()
	if err := runUntilDone(upload.ctx, func() error {
		return store.PutObject(upload.ctx, key, objectstore.Contents{Parts: [][]byte{contents}, LimitRate: upload.wrapReader})
	}); err != nil {
		return newOutageError(store, err)
	}
	stored, err := s.reader.readRange(ctx, key, 0, int64(len(contents)))
	if err == nil && !bytes.Equal(stored, contents) || errors.Is(err, ErrDamaged) {
		// That is no damage of a recorded checkpoint, and must not start a repair.
		return fmt.Errorf("the archive %s has lost or changed the new object %s", store, key)
	}
	return err
}
