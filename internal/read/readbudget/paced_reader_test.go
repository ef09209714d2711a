package readbudget

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const pacedEventCount, pacedEventBytes = 2000, 500

// distantLog reports an end far beyond its events.
type distantLog struct{ *servicetest.Log }

func (l *distantLog) LogPosition() event.LogPosition {
	return event.LogPosition{EndOffset: 10 * maxLiveLagEvents}
}

// OpenTail returns pages of 100 events.
func (l *distantLog) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return servicetest.NewPollingTail(from, func(from event.Offset) (service.Page, error) {
		return l.Read(ctx, service.ReadRequest{From: from, Limit: 100})
	})
}

// newTestPacedReader returns a reader whose scheduler has hours of earlier scans. After commitDuration they are cancelled, and commits stop.
func newTestPacedReader(t *testing.T, commitDuration time.Duration) *PacedReader {
	scheduler, earlierScans := new(background.Scheduler), background.Step{Class: background.ClassScan, ByteCount: 1 << 48}
	scheduler.ReserveStep(earlierScans)
	go func() {
		for endTime := time.Now().Add(commitDuration); time.Now().Before(endTime) && t.Context().Err() == nil; notify.Sleep(t.Context(), 100*time.Millisecond) {
			scheduler.ObserveCommit(clock.Now(), background.Commit{HasEvents: true})
		}
		scheduler.CorrectCharge(earlierScans, 0)
	}()
	synctest.Wait()
	return NewPacedReader(&distantLog{servicetest.FillLog(t, pacedEventCount/10, 10, pacedEventBytes)}, scheduler)
}

func TestReplaysWaitForTheirTurn(t *testing.T) {
	// maxIdleDuration is virtual time. All passes need about half of it at the idle rate of one thread.
	const tailCount, maxIdleDuration = 4, 50 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The rate is proportional to the thread count.
	for _, commitDuration := range []time.Duration{0, 45 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			reader, startTime := newTestPacedReader(t, commitDuration), time.Now()
			maxDuration := max(commitDuration*4/3, maxIdleDuration)
			checkDuration := func() {
				if elapsed := time.Since(startTime); elapsed < commitDuration || elapsed > maxDuration {
					t.Errorf("a pass took %s, expected %s to %s", elapsed, commitDuration, maxDuration)
				}
			}
			var group sync.WaitGroup
			for range tailCount {
				group.Go(func() {
					defer checkDuration()
					next, deliveryTime := event.Offset(0), time.Now()
					err := service.DeliverPages(reader.OpenTail(t.Context(), 0), func(page service.Page) error {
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
				defer checkDuration()
				for from := event.Offset(0); from < pacedEventCount; from += 100 {
					if _, err := reader.Read(t.Context(), service.ReadRequest{From: from, Limit: 100}); err != nil {
						t.Error(err)
					}
				}
			})
			group.Wait()
		})
	}
}

func TestSaturatedPacerRefusesOnlyLargeReadsOfOldEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := newTestPacedReader(t, time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := reader.Read(ctx, service.ReadRequest{Limit: 100}); !errors.Is(err, problem.Overloaded) {
			t.Errorf("a large read returned %v, expected %v", err, problem.Overloaded)
		}
		if _, err := reader.Read(ctx, service.ReadRequest{Limit: maxUnpacedEvents}); err != nil {
			t.Errorf("a small read returned %v", err)
		}
		if reader.isPaced(reader.log.LogPosition().EndOffset - 100) {
			t.Error("a live reader is paced")
		}
	})
}
