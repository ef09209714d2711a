package archive

import (
	"errors"
	"log/slog"
	"sync"
	"time"
)

// failureTracker holds the latest result of a repeated operation.
type failureTracker struct {
	mutex     sync.Mutex
	startTime time.Time
	// persistent is nil until attempts have failed for failureGracePeriod.
	persistent error
}

// recordResult logs only the start and the end of a persistent failure.
func (f *failureTracker) recordResult(logger *slog.Logger, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case errors.Is(err, errNotAccepted) && !errors.Is(err, ErrDamaged):
		// The voter's status has the reason for its wait.
	case err == nil:
		if f.persistent != nil {
			logger.Info("an archive failure has ended", "duration", time.Since(f.startTime).Round(time.Second))
		}
		f.startTime, f.persistent = time.Time{}, nil
	case f.startTime.IsZero():
		f.startTime = time.Now()
	case time.Since(f.startTime) >= failureGracePeriod:
		if f.persistent == nil {
			logger.Warn("archiving fails; retrying", "error", err)
		}
		f.persistent = err
	}
}

func (f *failureTracker) getError() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.persistent
}
