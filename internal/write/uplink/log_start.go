package uplink

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
)

// GetLogStart returns the last trimmed batch, or zero. The leader states it with each result of ConfirmCommit.
func (q *querier) GetLogStart() event.LogPosition {
	if start := q.logStart.Load(); start != nil {
		return *start
	}
	return event.LogPosition{}
}

// ObserveLogStart takes the last batch of a committed trim. The start never moves backward.
func (q *querier) ObserveLogStart(last event.LogPosition) {
	for {
		known := q.logStart.Load()
		if last.Index == 0 || known != nil && known.Index >= last.Index || q.logStart.CompareAndSwap(known, &last) {
			return
		}
	}
}

// ConfirmLogStart returns the start that the leader states now, which may precede the one that this member knows.
func (q *querier) ConfirmLogStart(ctx context.Context) (event.LogPosition, error) {
	outcome, err := q.joinConfirmationRound(ctx)
	if outcome.LogStart == nil {
		return event.LogPosition{}, err
	}
	return *outcome.LogStart, err
}
