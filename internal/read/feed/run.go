package feed

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// Run keeps the Log current until ctx ends. A follower always follows the log, and a voter or a gateway
// while a reader waits for new events. Otherwise a voter confirms the end of the log once, and a gateway
// every idleConfirmInterval, so that both have a recent log position for follower reads when the quorum is lost.
func (l *Log) Run(ctx context.Context) {
	defer l.fetcher.pool.closeIdle()
	for ctx.Err() == nil {
		switch {
		case l.mustFollow():
			l.followLog(ctx)
		case !l.hasConfirmed():
			if _, err := l.confirmCommitBy(ctx, time.Now().Add(service.DefaultTimeout)); err != nil {
				notify.Sleep(ctx, minConfirmInterval)
			}
		case l.config.Role == service.RoleVoter:
			notify.Wait(ctx, l.confirmSignal)
		default:
			if notify.WaitWithTimeout(ctx, l.confirmSignal, idleConfirmInterval); !l.mustFollow() {
				_, _ = l.confirmCommitBy(ctx, time.Now().Add(feedplan.ConfirmInterval)) // A failure keeps the previous log position.
			}
		}
	}
}

func (l *Log) hasConfirmed() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.confirmTime != 0
}

// followLog confirms the end of the log periodically, which reveals a lagging parent, a partition from
// the leader and a diverged history. Other than on voters, the first success starts the subscription.
func (l *Log) followLog(ctx context.Context) {
	var subscriber sync.WaitGroup
	defer subscriber.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	mustSubscribe := l.config.Role != service.RoleVoter
	for ctx.Err() == nil && l.mustFollow() {
		_, err := l.confirmCommitBy(ctx, time.Now().Add(service.DefaultTimeout))
		if err == nil && mustSubscribe {
			mustSubscribe = false
			subscriber.Go(func() { l.followParents(ctx) })
		}
		notify.Sleep(ctx, minConfirmInterval)
		if err == nil {
			notify.WaitWithTimeout(ctx, l.confirmSignal, feedplan.ConfirmInterval-minConfirmInterval)
		}
	}
}

// confirmCommitBy returns a log position that covers everything committed before the call.
func (l *Log) confirmCommitBy(ctx context.Context, deadline time.Time) (event.LogPosition, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	previous, startTime := l.LogPosition(), clock.Now()
	logPosition, err := l.config.Confirmer.ConfirmCommit(ctx)
	if err != nil {
		return event.LogPosition{}, err
	}
	// The checksum of such a log position may have left the memory, and nothing else would contradict it.
	if logPosition.Index < previous.Index {
		return event.LogPosition{}, fmt.Errorf("this member has committed batch %d, but the leader's log ends at %d, so they hold different histories", previous.Index, logPosition.Index)
	}
	l.updateView(func(now clock.Instant) {
		l.confirmTime, l.confirmStartTime = now, startTime
		l.view.RecordConfirmedLogPosition(now, logPosition)
		if !l.isReceivingLocked() {
			l.view.SkipToConfirmed(now)
		}
	})
	l.selectSignal.Notify()
	return logPosition, nil
}

// isReceivingLocked reports whether new batches arrive by themselves. The caller holds the mutex.
func (l *Log) isReceivingLocked() bool { return l.config.Role == service.RoleVoter || l.isSubscribed }

func (l *Log) mustFollow() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isLingering := l.waiterExitTime != 0 && clock.Now().Sub(l.waiterExitTime) < lingerDuration
	return l.config.Role == service.RoleFollower || l.waiterCount > 0 || isLingering
}

func (l *Log) addWaiter() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiterCount++; l.waiterCount == 1 && l.config.Role != service.RoleFollower {
		l.confirmSignal.Notify()
	}
}

func (l *Log) removeWaiter() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiterCount--
	l.waiterExitTime = clock.Now()
}
