package readbudget

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/servicetest"
)

const pacedEventCount, pacedEventBytes = 2000, 500

// distantLog reports an end far beyond its events, which advances while isCommitting.
type distantLog struct {
	*servicetest.Log
	isCommitting bool
	addedCount   atomic.Uint64
}

func (l *distantLog) Tip() event.Tip {
	if l.isCommitting {
		l.addedCount.Add(1)
	}
	return event.Tip{EndOffset: event.Offset(10*maxLiveLagEvents + l.addedCount.Load())}
}

// Tail delivers pages of 100 events.
func (l *distantLog) Tail(ctx context.Context, from event.Offset, deliver func(service.Page) error) error {
	for {
		page, err := l.Read(ctx, service.ReadRequest{From: from, Limit: 100})
		if err == nil {
			from, err = page.NextOffset, deliver(page)
		}
		if err != nil {
			return err
		}
	}
}

// newTestPacedReader permits about one pass over the log in 10 s.
func newTestPacedReader(t *testing.T, isCommitting bool) *PacedReader {
	reader := NewPacedReader(&distantLog{Log: servicetest.FillLog(t, pacedEventCount/10, 10, pacedEventBytes), isCommitting: isCommitting})
	reader.bytesPerSecond = pacedEventCount * pacedEventBytes / 10
	return reader
}

func TestReplaysShareOneRateOnlyWhileEventsCommit(t *testing.T) {
	const tailCount = 4
	for _, isCommitting := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			reader, startTime := newTestPacedReader(t, isCommitting), time.Now()
			var group sync.WaitGroup
			for range tailCount {
				group.Go(func() {
					next, deliveryTime := event.Offset(0), time.Now()
					err := reader.Tail(t.Context(), 0, func(page service.Page) error {
						if page.From != next || time.Since(deliveryTime) > keepAliveInterval {
							t.Errorf("a page starts at %d after %s, expected %d within %s", page.From, time.Since(deliveryTime), next, keepAliveInterval)
						}
						if next, deliveryTime = page.NextOffset, time.Now(); next == pacedEventCount {
							return io.EOF
						}
						return nil
					})
					if !errors.Is(err, io.EOF) {
						t.Error(err)
					}
				})
			}
			group.Go(func() {
				for from := event.Offset(0); from < pacedEventCount; from += 100 {
					if _, err := reader.Read(t.Context(), service.ReadRequest{From: from, Limit: 100}); err != nil {
						t.Error(err)
					}
				}
			})
			group.Wait()
			if elapsed := time.Since(startTime); isCommitting && (elapsed < 45*time.Second || elapsed > 60*time.Second) || !isCommitting && elapsed > 0 {
				t.Errorf("five passes took %s with isCommitting %t, expected about 50s or 0s", elapsed, isCommitting)
			}
		})
	}
}

func TestSaturatedPacerRefusesOnlyLargeReadsOfOldEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := newTestPacedReader(t, true)
		reader.chargeBytes(pacedEventCount * pacedEventBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := reader.Read(ctx, service.ReadRequest{Limit: 100}); !errors.Is(err, problem.Overloaded) {
			t.Errorf("a large read returned %v, expected %v", err, problem.Overloaded)
		}
		if _, err := reader.Read(ctx, service.ReadRequest{Limit: maxUnpacedEvents}); err != nil {
			t.Errorf("a small read returned %v", err)
		}
		if reader.isPaced(reader.log.Tip().EndOffset - 100) {
			t.Error("a live reader is paced")
		}
	})
}
