package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/feedplan"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/transport"
	"github.com/quorlog/quorlog/internal/wire"
)

// pollInterval separates the requests for the tip of a source of wire.Version1, which has no watches.
const pollInterval = 100 * time.Millisecond

// subscriber drives a feedplan.ParentSelector, with one goroutine for each subscription.
type subscriber struct {
	log *Log
	// mutex guards the fields below.
	mutex    sync.Mutex
	selector *feedplan.ParentSelector
	// isLinkCongested is from the latest leader, so the tree keeps its shape during an election.
	isLinkCongested bool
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
	s := &subscriber{log: l, selector: feedplan.NewParentSelector()}
	cancelByID := make(map[uint64]context.CancelFunc)
	startReceiver := func(subscription feedplan.Subscription, receive receiveFunc) {
		if subscription.ID != 0 && cancelByID[subscription.ID] == nil {
			subscriptionCtx, cancel := context.WithCancel(ctx)
			cancelByID[subscription.ID] = cancel
			receivers.Go(func() { s.runSubscription(subscriptionCtx, subscription, receive) })
		}
	}
	for ctx.Err() == nil {
		selection := s.selectParents()
		open := append([]feedplan.Subscription{selection.Parent, selection.Candidate}, selection.Watches...)
		for id, cancel := range cancelByID {
			if !slices.ContainsFunc(open, func(subscription feedplan.Subscription) bool { return subscription.ID == id }) {
				cancel()
				delete(cancelByID, id)
			}
		}
		startReceiver(selection.Candidate, s.receiveFeed)
		for _, watch := range selection.Watches {
			startReceiver(watch, s.receiveReports)
		}
		if selection.MustConfirm {
			l.confirmSignal.Notify()
		}
		notify.WaitWithTimeout(ctx, l.selectSignal, selection.Deadline.Sub(clock.Now()))
	}
}

func (s *subscriber) selectParents() feedplan.Selection {
	l := s.log
	topology, leadership := l.getTopology(), l.config.GetLeadership()
	l.mutex.Lock()
	progress := feedplan.Progress{TipIndex: l.view.Tip().Index, CommitIndex: max(l.view.GetConfirmedTip().Index, leadership.Commit.Index), ConfirmTime: l.confirmTime}
	l.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if leadership.HasQuorum {
		s.isLinkCongested = leadership.IsLinkCongested
	}
	topology.IsLinkCongested = s.isLinkCongested
	return s.selector.SelectSubscriptions(clock.Now(), topology, progress)
}

// receiveFunc serves one connection of a subscription, and returns nil if it needs another.
type receiveFunc func(context.Context, *transport.Conn, feedplan.Subscription) error

func (s *subscriber) runSubscription(ctx context.Context, subscription feedplan.Subscription, receive receiveFunc) {
	var err error
	for err == nil {
		var conn *transport.Conn
		if conn, err = dialSource(ctx, s.log.config.Dialer, subscription.Source.Address, transport.ChannelFeed); err == nil {
			stopCancellation := context.AfterFunc(ctx, conn.Abort)
			err = receive(ctx, conn, subscription)
			stopCancellation()
			conn.Abort()
		}
	}
	s.log.recordSourceResult(subscription.Source, err)
	s.mutex.Lock()
	s.selector.ObserveFailure(clock.Now(), subscription.ID)
	s.mutex.Unlock()
	s.log.selectSignal.Notify()
}

func (s *subscriber) observeFrame(id uint64, sourceIndex event.Index, hasBatches bool) (mustSelect bool) {
	tip := s.log.Tip()
	s.mutex.Lock()
	mustSelect = s.selector.ObserveFrame(clock.Now(), id, sourceIndex, tip.Index, hasBatches)
	s.mutex.Unlock()
	if mustSelect {
		s.log.selectSignal.Notify()
	}
	return mustSelect
}

// receiveReports serves a watch. Its positions need no proof: they only start a subscription, which has its own.
func (s *subscriber) receiveReports(ctx context.Context, conn *transport.Conn, watch feedplan.Subscription) error {
	if conn.Version() < wire.Version2 {
		conn.Abort()
		return s.pollPositions(ctx, watch)
	}
	if err := conn.Send(kindWatch); err != nil {
		return err
	}
	for {
		frame, err := conn.Receive()
		if err != nil {
			return err
		}
		if frame.Kind != kindPosition {
			return newKindError(frame.Kind)
		}
		tip, _, err := decodeFeedFrame(frame)
		if err == nil {
			err = s.log.checkTip(tip)
		}
		if err != nil {
			return err
		}
		s.observeFrame(watch.ID, tip.Index, false)
	}
}

func (s *subscriber) pollPositions(ctx context.Context, watch feedplan.Subscription) error {
	for ctx.Err() == nil {
		result := s.log.fetcher.askSource(ctx, feedplan.Source{Endpoint: watch.Source}, historyRequest{}, func() {})
		if result.err != nil {
			return result.err
		}
		s.observeFrame(watch.ID, result.tip.Index, false)
		notify.Sleep(ctx, pollInterval)
	}
	return ctx.Err()
}

// receiveFeed serves one connection. It returns nil after it has skipped to a tip from which
// the same source can continue.
func (s *subscriber) receiveFeed(ctx context.Context, conn *transport.Conn, subscription feedplan.Subscription) error {
	l := s.log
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
		if s.observeFrame(subscription.ID, tip.Index, batches != nil) && !isVerified {
			l.recordSourceResult(subscription.Source, nil)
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
