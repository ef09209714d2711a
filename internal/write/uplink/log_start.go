package uplink

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
)

// GetLogStart returns the last trimmed batch, or zero. The leader states it with each result of ConfirmCommit.
func (c *Client) GetLogStart() event.LogPosition {
	if start := c.logStart.Load(); start != nil {
		return *start
	}
	return event.LogPosition{}
}

// ObserveLogStart takes the last batch of a committed trim. The start never moves backward.
func (c *Client) ObserveLogStart(last event.LogPosition) {
	for {
		known := c.logStart.Load()
		if last.Index == 0 || known != nil && known.Index >= last.Index || c.logStart.CompareAndSwap(known, &last) {
			return
		}
	}
}

// ConfirmLogStart returns the start that the leader states now, which may precede the one that this member knows.
func (c *Client) ConfirmLogStart(ctx context.Context) (event.LogPosition, error) {
	outcome, err := c.joinConfirmationRound(ctx)
	if outcome.LogStart == nil {
		return event.LogPosition{}, err
	}
	return *outcome.LogStart, err
}
