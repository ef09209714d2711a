package readbudget

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const (
	limitBytes = 32 << 20
	eventBytes = 1_000_000
)

var (
	errComplete = errors.New("the tail has all events")
	keyFilter   = event.Filter{KeyPrefix: []byte("k")}
)

// fixture must be used in a synctest bubble.
type fixture struct {
	t      *testing.T
	memory *budget.Budget
	log    *servicetest.Log
	// endOffset is the log's event count.
	endOffset event.Offset
}

func newFixture(t *testing.T, codec event.Codec, batchCount, eventsPerBatch int) *fixture {
	// Pooled zstd codecs hold channels, which another bubble may not use. Two collections empty a sync.Pool.
	t.Cleanup(func() {
		runtime.GC()
		runtime.GC()
	})
	f := &fixture{t: t, log: servicetest.NewLog(), memory: &budget.Budget{Limit: limitBytes, Granularity: budget.UnreservedBytes, EvictionAge: time.Second}}
	f.log.Codec, f.endOffset = codec, event.Offset(batchCount*eventsPerBatch)
	events := slices.Repeat([]event.Event{{Key: []byte("k"), Data: make([]byte, eventBytes)}}, eventsPerBatch)
	for i := range batchCount {
		request, err := event.NewAppend(fmt.Sprint(i), "", events...)
		if err != nil {
			t.Fatal(err)
		}
		f.log.CommitBatch(request)
	}
	return f
}

// newReader returns a context that an eviction cancels.
func (f *fixture) newReader() (context.Context, *Reader) {
	ctx, cancel := context.WithCancel(f.t.Context())
	client := &Client{Budget: f.memory, Evict: cancel}
	return ctx, client.NewReader(f.log, Format{DecodesEvents: true, GetBufferBytes: func(service.Page, int) int { return 64 << 10 }})
}

// startStalledTails returns the number of tails that hold a page.
func (f *fixture) startStalledTails(count int) *atomic.Int32 {
	holderCount := new(atomic.Int32)
	for i := range count {
		ctx, reader := f.newReader()
		go func() {
			_ = reader.Tail(ctx, service.ReadRequest{From: event.Offset(i) % f.endOffset}, func(page service.Page) error {
				if page.From < page.NextOffset {
					holderCount.Add(1)
					<-ctx.Done()
					holderCount.Add(-1)
				}
				return ctx.Err()
			})
		}()
	}
	synctest.Wait()
	return holderCount
}

// replayLog checks that a tail delivers each offset once. It returns the longest time between pages.
func (f *fixture) replayLog(ctx context.Context, reader *Reader, filter event.Filter) (maxGap time.Duration) {
	next, deliveryTime := event.Offset(0), time.Now()
	err := reader.Tail(ctx, service.ReadRequest{Filter: filter}, func(page service.Page) error {
		maxGap, deliveryTime = max(maxGap, time.Since(deliveryTime)), time.Now()
		for view, err := range page.IterateViews() {
			if err != nil || view.Offset != next || len(view.Data) != eventBytes {
				return fmt.Errorf("got another record than offset %d, with error %w", next, err)
			}
			next++
			reader.RecordProgress(eventBytes)
		}
		if page.NextOffset != next {
			return fmt.Errorf("the page ends at %d, expected %d", page.NextOffset, next)
		} else if next == f.endOffset {
			return errComplete
		}
		return nil
	})
	if !errors.Is(err, errComplete) {
		f.t.Errorf("the tail ended at offset %d: %v", next, err)
	}
	return maxGap
}

func TestStalledTailsDelayNeitherActiveReadersNorUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, event.CodecZstd, 100, 1)
		ctx, reader := f.newReader()
		reader.RecordProgress(prioritySentBytes)
		if holderCount := f.startStalledTails(100).Load(); holderCount == 0 || holderCount*eventBytes > limitBytes/2 {
			t.Fatalf("%d stalled tails hold %d decompressed bytes each, and their share is %d", holderCount, eventBytes, limitBytes/2)
		}
		upload := f.memory.NewReservation(func() {})
		if !upload.Resize(limitBytes / 4) {
			t.Fatal("an upload was refused")
		}
		if maxGap := f.replayLog(ctx, reader, event.Filter{}); maxGap > 0 {
			t.Fatalf("an active reader waited for %s", maxGap)
		}
	})
}

func TestStalledTailsDoNotDelayAReaderThatHasReachedTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, event.CodecZstd, 60, 1)
		ctx, reader := f.newReader()
		defer reader.Release()
		if _, err := reader.Read(ctx, service.ReadRequest{From: f.endOffset, Limit: 1}); err != nil {
			t.Fatal(err)
		}
		f.startStalledTails(50)
		startTime := time.Now()
		if _, err := reader.Read(ctx, service.ReadRequest{From: f.endOffset - 1, Limit: 1}); err != nil || time.Since(startTime) > 0 {
			t.Fatalf("a large page took %s, with error %v", time.Since(startTime), err)
		}
	})
}

func TestWaitingTailKeepsItsPositionAndStaysAlive(t *testing.T) {
	for _, filter := range []event.Filter{{}, keyFilter} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, event.CodecZstd, 60, 1)
			f.startStalledTails(60)
			ctx, reader := f.newReader()
			startTime := time.Now()
			if maxGap := f.replayLog(ctx, reader, filter); maxGap > keepAliveInterval || time.Since(startTime) <= keepAliveInterval {
				t.Fatalf("the replay took %s with a gap of %s, expected a wait with a page every %s", time.Since(startTime), maxGap, keepAliveInterval)
			}
		})
	}
}

func TestReadersOfOneBatchShareItsMemory(t *testing.T) {
	const readerCount = 100
	for _, codec := range []event.Codec{event.CodecNone, event.CodecZstd} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, codec, 1, 4)
			addresses := map[*byte]bool{}
			for range readerCount {
				ctx, reader := f.newReader()
				page, err := reader.Read(ctx, service.ReadRequest{Limit: 1})
				if err != nil {
					t.Fatal(err)
				}
				for view, err := range page.IterateViews() {
					if err != nil {
						t.Fatal(err)
					}
					addresses[&view.Data[0]] = true
				}
				defer func() {
					if reader.Release(); ctx.Err() != nil {
						t.Error("a reader was evicted")
					}
				}()
			}
			if len(addresses) != 1 {
				t.Fatalf("%d readers hold %d copies of a %s batch", readerCount, len(addresses), codec)
			}
		})
	}
}

// The readers need three times their share, and each page takes longer than the eviction age.
func TestReadersThatProgressTakeTurnsAndAreNotEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, event.CodecNone, 48, 1)
		var readers sync.WaitGroup
		for from := range f.endOffset {
			readers.Go(func() {
				ctx, reader := f.newReader()
				defer reader.Release()
				page, err := reader.Read(ctx, service.ReadRequest{From: from, Limit: 1})
				for range 4 {
					time.Sleep(f.memory.EvictionAge / 2)
					reader.RecordProgress(eventBytes / 4)
				}
				if err != nil || ctx.Err() != nil || page.NextOffset != from+1 {
					t.Errorf("the read from %d ends at %d with error %v and eviction %v", from, page.NextOffset, err, ctx.Err())
				}
			})
		}
		readers.Wait()
	})
}

func TestReadThatTimesOutInTheQueueIsRefusedAndHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, event.CodecNone, 1, 1)
		upload := f.memory.NewReservation(func() {})
		upload.Resize(limitBytes)
		ctx, reader := f.newReader()
		ctx, cancel := context.WithTimeout(ctx, f.memory.EvictionAge/2)
		defer cancel()
		if _, err := reader.Read(ctx, service.ReadRequest{Limit: 1, Filter: keyFilter}); !errors.Is(err, budget.ErrMemoryExhausted) {
			t.Fatalf("the error is %v, expected %v", err, budget.ErrMemoryExhausted)
		}
		if upload.Release(); !upload.Resize(limitBytes) {
			t.Fatal("the refused read still holds memory")
		}
	})
}

func TestConsecutiveReadersOfOneBatchDecompressItOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, addresses := newFixture(t, event.CodecZstd, 1, 1), map[*byte]bool{}
		for range 3 {
			ctx, reader := f.newReader()
			page, err := reader.Read(ctx, service.ReadRequest{Limit: 1})
			for view, viewError := range page.IterateMatches(keyFilter) {
				if err = viewError; err == nil {
					addresses[&view.Data[0]] = true
				}
			}
			if reader.Release(); err != nil || len(addresses) != 1 {
				t.Fatalf("the readers used %d copies of the batch, expected 1; error %v", len(addresses), err)
			}
		}
	})
}

func TestPagesAboveTheLimitOfTheirClassAreServed(t *testing.T) {
	for name, eventsPerBatch := range map[string]int{"several batches": 1, "one batch": 4} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, event.CodecNone, 8, eventsPerBatch)
				f.memory.Limit = 3 * eventBytes
				ctx, reader := f.newReader()
				ctx, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				for _, filter := range []event.Filter{{}, keyFilter} {
					for next := event.Offset(0); next < f.endOffset; {
						page, err := reader.Read(ctx, service.ReadRequest{From: next, Limit: 100, Filter: filter})
						if err != nil || page.From != next || page.NextOffset <= next {
							t.Fatalf("the read at offset %d returned [%d, %d) and error %v", next, page.From, page.NextOffset, err)
						}
						next = page.NextOffset
					}
					f.replayLog(ctx, reader, filter)
				}
			})
		})
	}
}
