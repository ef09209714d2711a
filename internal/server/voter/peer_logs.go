package voter

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// logPositionComparisonInterval bounds how long a directory from a copy of the cluster keeps sending after its peers have refuted it.
const logPositionComparisonInterval = 100 * time.Millisecond

// comparePeerLogs reads the batches that the replica compares with the ends of its peers' logs, until the voter is verified.
func (c *consensus) comparePeerLogs(ctx context.Context) {
	for c.getSummary().Phase != raft.PhaseVerified && notify.Sleep(ctx, logPositionComparisonInterval) {
		c.mutex.Lock()
		indexes := c.replica.ListRequiredLogPositionIndexes()
		c.mutex.Unlock()
		for _, index := range indexes {
			if logPosition, isFound := c.findCommittedLogPosition(index); isFound {
				c.applyInput(func(clock.Instant) { c.replica.ReportStoredLogPosition(logPosition) })
			}
		}
	}
}
