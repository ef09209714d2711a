package voter

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// idleLogInterval is how long the log must stay unchanged before its end is recorded. While it grows, each write records the previous one.
const idleLogInterval = 500 * time.Millisecond

func (s *storage) recordIdleLog(ctx context.Context) error {
	for previous := s.store.Log().LogPosition(); notify.Sleep(ctx, idleLogInterval); previous = s.store.Log().LogPosition() {
		if s.store.Log().LogPosition() == previous && !s.recordSyncedIndex() {
			notify.Sleep(ctx, time.Minute)
		}
	}
	return nil
}

// recordSyncedIndex does not stop the voter if it fails, because no acknowledgement depends on the record.
func (s *storage) recordSyncedIndex() (isRecorded bool) {
	err := s.store.RecordSyncedIndex()
	if err != nil && !errors.Is(err, syscall.ENOSPC) {
		s.consensus.logger.Warn("cannot record the end of the log; after a reboot, a loss of its last batches could pass for a torn write", "error", err)
	}
	return err == nil
}
