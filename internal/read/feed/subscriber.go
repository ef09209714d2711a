package feed

import (
	"context"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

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
		// A read may be waiting for a confirmed log position that no feed will now deliver.
		l.view.SkipToConfirmed(now)
		l.view.ReleaseMemory()
	})
	var receivers sync.WaitGroup
	defer receivers.Wait()
	s := &subscriber{log: l, selector: feedplan.NewParentSelector()}
	receiverByID := make(map[uint64]*receiver)
	startReceiver := func(subscription feedplan.Subscription, isWatch bool) {
		if subscription.ID != 0 && receiverByID[subscription.ID] == nil {
			receiverCtx, cancel := context.WithCancel(ctx)
			started := &receiver{cancel: cancel, subscription: subscription, isWatch: isWatch}
			receiverByID[subscription.ID] = started
			receivers.Go(func() { s.runReceiver(receiverCtx, started) })
		}
	}
	for selection := (feedplan.Selection{}); ctx.Err() == nil; {
		parent := receiverByID[selection.Parent.ID]
		selection = s.selectParents(parent != nil && parent.hasUnreadBytes())
		if candidate := selection.Candidate; candidate.ID != 0 && receiverByID[candidate.ID] == nil {
			for id, watching := range receiverByID {
				if watching.convertToFeed(candidate, l.LogPosition()) {
					receiverByID[candidate.ID] = watching
					delete(receiverByID, id)
					break
				}
			}
		}
		open := append([]feedplan.Subscription{selection.Parent, selection.Candidate}, selection.Watches...)
		for id, running := range receiverByID {
			if !slices.ContainsFunc(open, func(subscription feedplan.Subscription) bool { return subscription.ID == id }) {
				running.cancel()
				delete(receiverByID, id)
			}
		}
		startReceiver(selection.Candidate, false)
		for _, watch := range selection.Watches {
			startReceiver(watch, true)
		}
		if selection.MustConfirm {
			l.confirmSignal.Notify()
		}
		notify.WaitWithTimeout(ctx, l.selectSignal, selection.Deadline.Sub(clock.Now()))
	}
}

func (s *subscriber) selectParents(hasUnreadFrames bool) feedplan.Selection {
	l := s.log
	topology, leadership := l.getTopology(), l.config.GetLeadership()
	l.mutex.Lock()
	progress := feedplan.Progress{
		LogPositionIndex: l.view.LogPosition().Index, CommitIndex: max(l.view.GetConfirmedLogPosition().Index, leadership.Commit.Index),
		ConfirmTime: l.confirmTime, HasUnreadFrames: hasUnreadFrames,
	}
	l.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if leadership.HasQuorum {
		s.isLinkCongested = leadership.IsLinkCongested
	}
	topology.IsLinkCongested = s.isLinkCongested
	return s.selector.SelectSubscriptions(clock.Now(), topology, progress)
}

func (s *subscriber) runReceiver(ctx context.Context, r *receiver) {
	var err error
	for err == nil {
		var conn *transport.Conn
		subscription, isWatch := r.getSubscription()
		if conn, err = dialSource(ctx, s.log.config.Dialer, subscription.Source.Address, transport.ChannelFeed); err == nil {
			stopCancellation := context.AfterFunc(ctx, conn.Abort)
			r.setConn(conn, false)
			if isWatch {
				err = s.receiveReports(ctx, conn, r)
			} else if err = conn.Send(kindSubscribe, encodeLogPosition(s.log.LogPosition())); err == nil {
				err = s.receiveFeed(ctx, conn, subscription, false)
			}
			r.setConn(nil, false)
			stopCancellation()
			conn.Abort()
		}
	}
	subscription, _ := r.getSubscription()
	s.log.exclusions.recordResult(subscription.Source, err)
	s.mutex.Lock()
	s.selector.ObserveFailure(clock.Now(), subscription.ID)
	s.mutex.Unlock()
	s.log.selectSignal.Notify()
}

func (s *subscriber) observeFrame(id uint64, sourceIndex event.Index, hasBatches bool) (mustSelect bool) {
	logPosition := s.log.LogPosition()
	s.mutex.Lock()
	mustSelect = s.selector.ObserveFrame(clock.Now(), id, sourceIndex, logPosition.Index, hasBatches)
	s.mutex.Unlock()
	if mustSelect {
		s.log.selectSignal.Notify()
	}
	return mustSelect
}

// receiveReports serves a watch, and the feed into which it may be converted. Its positions need no
// proof: they only start a subscription, which has its own.
func (s *subscriber) receiveReports(ctx context.Context, conn *transport.Conn, r *receiver) error {
	watch, _ := r.getSubscription()
	if err := conn.Send(kindWatch); err != nil {
		return err
	}
	proof := watchProof{connectTime: clock.Now()}
	for {
		frame, err := conn.Receive()
		if err != nil {
			return err
		}
		if frame.Kind != kindPosition {
			return newKindError(frame.Kind)
		}
		logPosition, _, err := decodeFeedFrame(frame)
		if err == nil {
			err = s.log.checkLogPosition(logPosition)
		}
		if err != nil {
			return err
		}
		// A feed starts with a position too, so the conversion is seen before any batch.
		if subscription, isWatch := r.getSubscription(); !isWatch {
			s.observeFrame(subscription.ID, logPosition.Index, false)
			return s.receiveFeed(ctx, conn, subscription, true)
		}
		if s.log.proveWatch(&proof, logPosition) {
			r.setConn(conn, true)
		}
		s.observeFrame(watch.ID, logPosition.Index, false)
	}
}

// receiveFeed serves one connection. It returns nil after it has skipped to a log position from which
// the same source can continue. Unless isVerified, the first frame needs a proof.
func (s *subscriber) receiveFeed(ctx context.Context, conn *transport.Conn, subscription feedplan.Subscription, isVerified bool) error {
	for l := s.log; ; isVerified = true {
		frame, err := conn.Receive()
		for err == nil && frame.Kind == kindLeader {
			frame, err = conn.Receive()
		}
		if err != nil {
			return err
		}
		logPosition, batches, err := decodeFeedFrame(frame)
		if err != nil {
			return err
		}
		if !isVerified {
			err = l.verifyParent(ctx, subscription.Source, logPosition)
		}
		if err != nil {
			return err
		}
		switch frame.Kind {
		case kindBatches:
			err = l.appendBatches(batches)
		case kindPosition:
			// Only the leader can tell an idle log from a parent that is partitioned.
			l.confirmSignal.Notify()
			err = l.checkLogPosition(logPosition)
		case kindEvicted:
			return l.skipEvicted(ctx, logPosition.Index)
		default:
			err = newKindError(frame.Kind)
		}
		if err != nil {
			return err
		}
		if s.observeFrame(subscription.ID, logPosition.Index, batches != nil) && !isVerified {
			l.exclusions.recordResult(subscription.Source, nil)
		}
	}
}

// skipEvicted moves the log position to evictedIndex or later. The checksum chain cannot be verified across the
// gap, so the new log position comes from the leader and not from the parent.
func (l *Log) skipEvicted(ctx context.Context, evictedIndex event.Index) error {
	if l.LogPosition().Index >= evictedIndex {
		return nil
	}
	if _, err := l.confirmAtLeast(ctx, evictedIndex); err != nil {
		return err
	}
	l.updateView(l.view.SkipToConfirmed)
	return nil
}
