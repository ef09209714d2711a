package logstate

import (
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// minAdvanceInterval bounds the batches that a member's readers can add to the log.
const minAdvanceInterval = 250 * time.Millisecond

// ineffectiveWrite has a condition that never holds, so its result is problem.VersionConflict.
var ineffectiveWrite = service.StateWrite{Key: CursorPrefix, Condition: event.StateCondition{Key: CursorPrefix, Version: math.MaxUint64}}

// TimeAdvancer gives an idle log a current timestamp. It is safe for concurrent use.
type TimeAdvancer struct {
	State *Client
	// writes runs one function at a time, which owns lastWriteTime.
	writes        singleflight.Group
	lastWriteTime time.Time
}

// IsTimeAdvance reports whether write is that of AdvanceLogTime or of a reservation, which changes no entry.
func IsTimeAdvance(write event.StateWrite) bool { return write.Condition == ineffectiveWrite.Condition }

// AdvanceLogTime commits ineffectiveWrite, so that only its batch's timestamp has an effect.
// Concurrent callers share one write.
func (a *TimeAdvancer) AdvanceLogTime(ctx context.Context) error {
	results := a.writes.DoChan("", func() (any, error) {
		time.Sleep(minAdvanceInterval - time.Since(a.lastWriteTime))
		a.lastWriteTime = time.Now()
		return a.State.WriteState(context.WithoutCancel(ctx), ineffectiveWrite)
	})
	select {
	case result := <-results:
		if errors.Is(result.Err, problem.VersionConflict) {
			return nil
		}
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}
