package feed

import (
	"context"
	"sync"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/feedplan"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/transport"
)

// subscriber drives a feedplan.ParentSelector, with one goroutine for each subscription.
type subscriber struct {
	log *Log
	// mutex guards selector.
	mutex    sync.Mutex
	selector feedplan.ParentSelector
}

// followParents appends the batches of the best available parent until ctx ends.
func (l *Log) followParents(ctx context.Context) {
	l.updateView(func(clock.Instant) { l.isSubscribed = true })
	defer l.updateView(func(now clock.Instant) {
		l.isSubscribed = false
		// A read may be waiting for a confirmed tip that no feed will now deliver.
		l.view.SkipToConfirmed(now)
		l.view.ReleaseMemory()
	})
	var receivers sync.WaitGroup
	defer receivers.Wait()
	s := &subscriber{log: l}
	cancelByID := make(map[uint64]context.CancelFunc)
	for ctx.Err() == nil {
		selection := s.selectParents()
		for id, cancel := range cancelByID {
			if id != selection.Parent.ID && id != selection.Candidate.ID {
				cancel()
				delete(cancelByID, id)
			}
		}
		if candidate := selection.Candidate; candidate.ID != 0 && cancelByID[candidate.ID] == nil {
			subscriptionCtx, cancel := context.WithCancel(ctx)
			cancelByID[candidate.ID] = cancel
			receivers.Go(func() { s.runSubscription(subscriptionCtx, candidate) })
		}
		notify.WaitWithTimeout(ctx, l.selectSignal, selection.Deadline.Sub(clock.Now()))
	}
}

func (s *subscriber) selectParents() feedplan.Selection {
	l := s.log
	ranking, hint := l.getTopology().RankParents(), l.config.GetLeadership().Commit
	l.mutex.Lock()
	tip, confirmed := l.view.Tip(), l.view.GetConfirmedTip()
	l.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.selector.SelectSubscriptions(clock.Now(), ranking, tip.Index, max(confirmed.Index, hint.Index))
}

func (s *subscriber) runSubscription(ctx context.Context, subscription feedplan.Subscription) {
	var err error
	for err == nil {
		err = s.receiveFeed(ctx, subscription)
	}
	s.log.recordSourceResult(subscription.Source, err)
	s.mutex.Lock()
	s.selector.ObserveFailure(subscription.ID)
	s.mutex.Unlock()
	s.log.selectSignal.Notify()
}

// receiveFeed serves one connection. It returns nil after it has skipped to a tip from which
// the same source can continue.
func (s *subscriber) receiveFeed(ctx context.Context, subscription feedplan.Subscription) error {
	l := s.log
	conn, err := dialSource(ctx, l.config.Dialer, subscription.Source.Address, transport.ChannelFeed)
	if err != nil {
		return err
	}
	defer conn.Abort()
	defer context.AfterFunc(ctx, conn.Abort)()
	if err := conn.Send(kindSubscribe, encodeTip(l.Tip())); err != nil {
		return err
	}
	for isVerified := false; ; isVerified = true {
		frame, err := conn.Receive()
		if err != nil {
			return err
		}
		tip, batches, err := decodeFeedFrame(frame)
		if err != nil {
			return err
		}
		if !isVerified {
			if err := l.verifyParent(ctx, subscription.Source, tip); err != nil {
				return err
			}
		}
		switch frame.Kind {
		case kindBatches:
			err = l.appendBatches(batches)
		case kindPosition:
			// Only the leader can tell an idle log from a parent that is partitioned.
			l.confirmSignal.Notify()
			err = l.checkTip(tip)
		case kindEvicted:
			return l.skipEvicted(ctx, tip.Index)
		default:
			err = newKindError(frame.Kind)
		}
		if err != nil {
			return err
		}
		s.mutex.Lock()
		mustSelect := s.selector.ObserveFrame(clock.Now(), subscription.ID, tip.Index, batches != nil)
		s.mutex.Unlock()
		if mustSelect && !isVerified {
			l.recordSourceResult(subscription.Source, nil)
		}
		if mustSelect {
			l.selectSignal.Notify()
		}
	}
}

// skipEvicted moves the tip to evictedIndex or later. The chain cannot be verified across the
// gap, so the new tip comes from the leader and not from the parent.
func (l *Log) skipEvicted(ctx context.Context, evictedIndex event.Index) error {
	if l.Tip().Index >= evictedIndex {
		return nil
	}
	if _, err := l.confirmAtLeast(ctx, evictedIndex); err != nil {
		return err
	}
	l.updateView(l.view.SkipToConfirmed)
	return nil
}
