package feed

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// Store is a member's batches on disk, as in segment.Log and segment.Cache. It is safe for
// concurrent use. After any error the Log reads from other members; its owner reports damage.
type Store interface {
	// ReadInto returns the first batch whose log position satisfies isReached, and any number of its successors
	// within through and maxBytes. They are verified, and may alias buffer, which may be nil.
	ReadInto(buffer []byte, isReached func(event.LogPosition) bool, through event.Index, maxBytes int) ([]event.Batch, error)
}

// storeReader reads a Store on goroutines of its own, so that callers can leave a stalled read.
type storeReader struct {
	store  Store
	logger *slog.Logger
	slots  *semaphore.Weighted
	// stalledCount counts the reads that have run for longer than storeStallTimeout.
	stalledCount atomic.Int32
}

func newStoreReader(store Store, logger *slog.Logger) *storeReader {
	return &storeReader{store: store, logger: logger, slots: semaphore.NewWeighted(maxStoreReads)}
}

// startStoreRead delivers one value: the selected batches, or nil if the Store cannot supply them.
func (l *Log) startStoreRead(ctx context.Context, query feedplan.Query) <-chan []event.Batch {
	return l.startStoreReadInto(ctx, nil, query)
}

func (l *Log) startStoreReadInto(ctx context.Context, buffer *readBuffer, query feedplan.Query) <-chan []event.Batch {
	result := make(chan []event.Batch, 1)
	if storedIndex := event.Index(l.storedIndex.Load()); l.config.Store != nil && storedIndex > 0 {
		memory := buffer.beginRead()
		go func() {
			batches := l.store.readBatches(ctx, memory, query, storedIndex)
			if memory != nil {
				buffer.endRead()
			}
			result <- batches
		}()
	} else {
		result <- nil
	}
	return result
}

func (r *storeReader) isStalled() bool { return r.stalledCount.Load() > 0 }

func (r *storeReader) readBatches(ctx context.Context, buffer []byte, query feedplan.Query, storedIndex event.Index) []event.Batch {
	if r.slots.Acquire(ctx, 1) != nil {
		return nil
	}
	defer r.slots.Release(1)
	stallTimer := time.AfterFunc(storeStallTimeout, func() { r.stalledCount.Add(1) })
	batches, err := r.executeQuery(buffer, query, storedIndex)
	if !stallTimer.Stop() {
		r.stalledCount.Add(-1)
	}
	if err != nil {
		r.logger.Debug("the store cannot supply batches", "start", query.Start, "error", err)
		return nil
	}
	return batches
}

func (r *storeReader) executeQuery(buffer []byte, query feedplan.Query, storedIndex event.Index) (batches []event.Batch, err error) {
	if batches, err = r.store.ReadInto(buffer, query.Start.IsReachedBy, min(query.Through, storedIndex), query.MaxBytes); err != nil {
		return nil, err
	}
	// Above storedIndex a former leader's Store may hold batches that never committed.
	if first := batches[0].Index(); first > storedIndex {
		return nil, fmt.Errorf("batch %d is outside the committed range 1 to %d", first, storedIndex)
	}
	batches = query.TrimBatches(batches)
	return batches, checkSelection(query, batches)
}
