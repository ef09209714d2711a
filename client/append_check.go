package client

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/service"
)

// appendCheck is what a session has shown of the client's appends. An append from before the session opened
// may precede a copy of the cluster, so the check is repeated with a later one.
type appendCheck struct {
	// verified is the last append that the server has shown. It is zero if the client had none.
	verified acknowledgedAppend
	// isStarted is true after the first check.
	isStarted bool
	// isFinal is true once the server has shown an append that was stored after the first check.
	isFinal bool
}

func (c *appendCheck) isDue(lastAppend acknowledgedAppend) bool {
	return !c.isFinal && lastAppend != c.verified
}

func (c *appendCheck) recordSuccess(lastAppend acknowledgedAppend) {
	c.isFinal = c.isFinal || c.isStarted && lastAppend != c.verified && !lastAppend.isDuplicate
	c.verified, c.isStarted = lastAppend, true
}

func (v *view) getLastAppend() acknowledgedAppend {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.lastAppend
}

// verifyLeaderQuery is verifyLeader for a read session, which may have been verified before the client's last append.
func (v *view) verifyLeaderQuery(ctx context.Context, current *session) error {
	if err := v.verifyLeader(ctx, current); err != nil {
		return err
	}
	if lastAppend := v.getLastAppend(); current.appendCheck.isDue(lastAppend) {
		if err := lastAppend.verifyOffset(ctx, current); err != nil {
			return err
		}
		current.appendCheck.recordSuccess(lastAppend)
	}
	return nil
}

// verifyFollowerRead checks that the server's own log has the view and the client's last append.
func (v *view) verifyFollowerRead(ctx context.Context, current *session) error {
	if err := v.verifyHistory(ctx, current); err != nil {
		return err
	}
	lastAppend := v.getLastAppend()
	isCoveredByLogPosition := !current.appendCheck.isStarted && lastAppend.offset < current.verifiedEndOffset
	if current.appendCheck.isDue(lastAppend) && !isCoveredByLogPosition {
		if err := v.readLastAppend(ctx, current, lastAppend); err != nil {
			return err
		}
	}
	current.appendCheck.recordSuccess(lastAppend)
	return nil
}

// readLastAppend asks the leader only if the server cannot show the event, so that follower reads need no quorum.
func (v *view) readLastAppend(ctx context.Context, current *session, lastAppend acknowledgedAppend) error {
	reply, err := readCommittedEvent(ctx, current, lastAppend.offset, historyReadTimeout)
	if errors.Is(err, ErrLagging) {
		if hasReachedOffset(ctx, current, lastAppend.offset+1) {
			return lastAppend.verifyOffset(ctx, current) // The event may be in an archive that is down.
		}
		reply, err = readCommittedEvent(ctx, current, lastAppend.offset, service.DefaultTimeout)
	}
	if errors.Is(err, ErrLagging) && current.leader != (service.Endpoint{}) {
		return lastAppend.verifyOffset(ctx, current)
	}
	if err != nil {
		return err
	}
	if isShown, err := lastAppend.checkPage(current, reply.Page); isShown || err != nil {
		return err
	}
	// A token that is limited to topics gets no event. The voters' addresses then identify the cluster.
	v.mutex.Lock()
	hasSameVoters := len(v.voters) > 0 && len(current.voters) > 0 && !v.voters.Contradicts(current.voters)
	v.mutex.Unlock()
	if hasSameVoters {
		return nil
	}
	return lastAppend.verifyOffset(ctx, current)
}

// checkTailPage covers a tail that began before the client's last append.
func (v *view) checkTailPage(current *session, page service.Page) error {
	lastAppend := v.getLastAppend()
	if !current.appendCheck.isDue(lastAppend) {
		return nil
	}
	isShown, err := lastAppend.checkPage(current, page)
	if isShown {
		current.appendCheck.recordSuccess(lastAppend)
	}
	return err
}

// checkPage reports whether page has the append, and fails if it has another event at that offset.
func (a acknowledgedAppend) checkPage(current *session, page service.Page) (isShown bool, err error) {
	if a.offset < page.From || a.offset >= page.NextOffset {
		return false, nil
	}
	// A selection is invalid unless the page's range has all its events.
	if page.Selection == nil {
		page.From, page.NextOffset = a.offset, a.offset+1
	}
	for record, err := range page.Records() {
		if err == nil && record.Offset != a.offset {
			continue
		}
		if err == nil && record.RequestID != a.requestID {
			err = a.newMismatchError(current)
		}
		return err == nil, err
	}
	return false, nil
}
