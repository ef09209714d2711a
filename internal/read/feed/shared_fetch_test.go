package feed

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

const sourceLatency = 30 * time.Millisecond

// sharedFetchFixture is a sharedFetcher whose source answers from store after sourceLatency.
type sharedFetchFixture struct {
	sharedFetcher
	store      memoryStore
	fetchCount atomic.Int32
}

func newSharedFetchFixture(t *testing.T, batchCount int) *sharedFetchFixture {
	f := &sharedFetchFixture{}
	var logPosition event.LogPosition
	for i := range batchCount {
		batch := buildBatch(t, logPosition, 1, 2, 1000+i*7919%20_000)
		f.store.appendBatches([]event.Batch{batch})
		logPosition = batch.LogPosition()
	}
	f.maxBytes = coldBatchBytes
	f.fetchBatches = func(ctx context.Context, request fetchRequest) ([]event.Batch, error) {
		if f.fetchCount.Add(1); !notify.Sleep(ctx, sourceLatency) {
			return nil, ctx.Err()
		}
		return f.store.ReadInto(nil, request.Start.IsReachedBy, request.Through, request.MaxBytes)
	}
	return f
}

func (f *sharedFetchFixture) readQuery(ctx context.Context, query feedplan.Query) ([]event.Batch, error) {
	batches, err := f.readBatches(ctx, fetchRequest{Query: query})
	if err != nil {
		return nil, err
	}
	return batches, checkSelection(query, batches)
}

// startRead returns once the read of one batch has ended or is blocked.
func (f *sharedFetchFixture) startRead(ctx context.Context, start feedplan.Position) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := f.readQuery(ctx, feedplan.NewQuery(start, 1))
		result <- err
	}()
	synctest.Wait()
	return result
}

func (f *sharedFetchFixture) requireFetchCount(t *testing.T, expected int32) {
	t.Helper()
	synctest.Wait()
	if actual := f.fetchCount.Load(); actual != expected {
		t.Fatalf("the source received %d requests, expected %d", actual, expected)
	}
}

func TestNearbyReplaysShareTheirFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSharedFetchFixture(t, 1000)
		log := f.store.listBatches()
		var readers sync.WaitGroup
		for i := range 8 {
			readers.Go(func() {
				reassembler := feedplan.NewReassembler(log[3*i].LogPosition(), event.Index(len(log)), 2<<20)
				if err := streamBatches(t.Context(), reassembler, f.readQuery, func([]event.Batch) error { return nil }); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(7 * time.Millisecond)
		}
		readers.Wait()
		if fetchedBytes, logBytes := int(f.store.readBytes.Load()), feedplan.CountBytes(log); fetchedBytes > 3*logBytes {
			t.Fatalf("8 readers fetched %d bytes of a log of %d", fetchedBytes, logBytes)
		}
	})
}

func TestFinishedFetchAnswersOnlyProvenStarts(t *testing.T) {
	// The reply holds batches 3 to 5: offsets 4 to 9, and timestamps 30 to 50.
	for start, expectedFetchCount := range map[feedplan.Position]int32{
		feedplan.AtIndex(2): 2, feedplan.AtIndex(3): 1, feedplan.AtIndex(5): 1, feedplan.AtIndex(6): 2,
		feedplan.AtOffset(3): 2, feedplan.AtOffset(4): 1, feedplan.AtOffset(9): 1, feedplan.AtOffset(10): 2,
		feedplan.AtTimestamp(30): 2, feedplan.AtTimestamp(31): 1, feedplan.AtTimestamp(51): 2,
	} {
		t.Run(start.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, query := newSharedFetchFixture(t, 8), feedplan.NewQuery(feedplan.AtIndex(3), feedplan.ChunkBytes)
				query.Through = 5
				_, err := f.readQuery(t.Context(), query)
				requireNoError(t, errors.Join(err, <-f.startRead(t.Context(), start)))
				f.requireFetchCount(t, expectedFetchCount)
			})
		})
	}
}

func TestFinishedFetchesAreBoundedBySizeAndAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSharedFetchFixture(t, 3)
		f.maxBytes = 2 * minChargedBytes
		for _, index := range []event.Index{1, 2, 3, 2, 1} {
			requireNoError(t, <-f.startRead(t.Context(), feedplan.AtIndex(index)))
		}
		f.requireFetchCount(t, 4)
		time.Sleep(2 * sharedFetchLifetime)
		requireNoError(t, <-f.startRead(t.Context(), feedplan.AtIndex(1)))
		f.requireFetchCount(t, 5)
	})
}

func TestCanceledFetchFailsNoOtherReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := newSharedFetchFixture(t, 1), feedplan.AtIndex(1)
		ctx, cancel := context.WithCancel(t.Context())
		f.startRead(ctx, start)
		second, third := f.startRead(t.Context(), start), f.startRead(t.Context(), start)
		cancel()
		requireNoError(t, errors.Join(<-second, <-third))
		f.requireFetchCount(t, 2)
	})
}

func TestFailedFetchFailsOnlyReadersWithTheSameStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSharedFetchFixture(t, 2)
		f.store.isDamaged.Store(true)
		f.startRead(t.Context(), feedplan.AtIndex(1))
		same, later := f.startRead(t.Context(), feedplan.AtIndex(1)), f.startRead(t.Context(), feedplan.AtIndex(2))
		if err := <-same; !errors.Is(err, errNotStored) {
			t.Fatalf("the error is %v, expected %v", err, errNotStored)
		}
		f.store.isDamaged.Store(false)
		requireNoError(t, <-later)
		f.requireFetchCount(t, 2)
	})
}
