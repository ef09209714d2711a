package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/feedplan"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/service"
)

var errParentRecovered = errors.New("the parent's feed is steady again")

// backupFeed subscribes to a second source while one subscription is stalled. Replacing the parent
// that early would rearrange the tree after every lost packet.
type backupFeed struct {
	subscriber *subscriber
	parent     service.Endpoint
	// The goroutine that receives from parent owns detector.
	detector       feedplan.StallDetector
	isParentSteady atomic.Bool
	stallTimer     *time.Timer
}

func newBackupFeed(s *subscriber, parent service.Endpoint) *backupFeed {
	b := &backupFeed{subscriber: s, parent: parent, stallTimer: time.NewTimer(feedplan.StallTimeout)}
	b.stallTimer.Stop()
	return b
}

// appendParentBatches is Log.appendBatches for one frame of the parent.
func (b *backupFeed) appendParentBatches(batches []event.Batch) error {
	l := b.subscriber.log
	if b.detector.ObserveBatches(clock.Now(), batches, l.Tip().Index) {
		b.isParentSteady.Store(true)
		b.stallTimer.Reset(feedplan.StallTimeout)
	}
	return l.appendBatches(batches)
}

func (b *backupFeed) appendBackupBatches(batches []event.Batch) error {
	if b.isParentSteady.Load() {
		return errParentRecovered
	}
	return b.subscriber.log.appendBatches(batches)
}

func (b *backupFeed) run(ctx context.Context) {
	l := b.subscriber.log
	for notify.Wait(ctx, b.stallTimer.C) {
		b.isParentSteady.Store(false)
		if backup, exists := l.getTopology().SelectBackup(b.parent); exists {
			backupCtx, cancel := context.WithTimeout(ctx, feedplan.MaxBackupDuration)
			err := b.subscriber.receiveFeed(backupCtx, backup, b.appendBackupBatches)
			cancel()
			l.config.Logger.Debug("backup feed ended", "source", backup.Source.Name, "error", err)
		}
	}
}
