package voter

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// markerCheckInterval bounds how long a running voter lacks its freshness marker after the file was deleted.
const markerCheckInterval = 500 * time.Millisecond

// maintainMarker does not stop the voter if it fails, because a missing marker only turns a restart into a recovery.
func (s *storage) maintainMarker(ctx context.Context) error {
	for hasFailed := false; ctx.Err() == nil; {
		notify.Sleep(ctx, markerCheckInterval) // The last check follows the end of ctx.
		err := s.store.RecreateMarker()
		if err != nil && !hasFailed {
			s.consensus.logger.Warn("the freshness marker cannot be written again, so a restart may count as a reboot; check --runtime-dir", "error", err)
		}
		hasFailed = err != nil
	}
	return nil
}
