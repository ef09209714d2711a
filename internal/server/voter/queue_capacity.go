package voter

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// trimQueues releases the capacity of past backlogs until ctx ends.
func (c *consensus) trimQueues(ctx context.Context) error {
	for notify.Sleep(ctx, trimInterval) {
		c.pipeline.TrimQueues()
		c.applyInput(func(clock.Instant) {
			c.replica.TrimQueues()
			c.writes, c.waiters = capacity.Trim(c.writes), capacity.Trim(c.waiters)
		})
	}
	return nil
}
