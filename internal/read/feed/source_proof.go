package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// A member's data directory may come from a clone with the same cluster ID, and a range of batches is consistent in
// any history. Each request therefore has an anchor: a log position that this cluster committed, at or after
// the requested batches. A checksum covers the whole log before it, so a source that holds the
// anchor holds only this cluster's batches through it. See journal/decisions/source-proofs.md.

var errUnproven = errors.New("it cannot show that its log leads to a position that this cluster committed")

// sourceConn is a connection of transport.ChannelFetch.
type sourceConn struct {
	*transport.Conn
	// provenIndex is the index through which the source's log is known to be this cluster's. It
	// belongs to the connection, because the next process at that address may have another directory.
	provenIndex event.Index
}

// proveReply returns nil if the batches of result are in the checksum chain that leads to request.anchor.
// For a request without batches, that must hold for the source's whole log through the anchor.
func (f *fetcher) proveReply(ctx context.Context, conn *sourceConn, request fetchRequest, result *exchange, onFrame func()) error {
	last := result.logPosition
	if len(result.batches) > 0 {
		last = feedplan.GetLastLogPosition(result.batches)
	}
	for _, stated := range []event.LogPosition{result.logPosition, last} {
		expected, isKnown := f.log.findRecentLogPosition(stated.Index)
		if stated.Index == request.anchor.Index {
			expected, isKnown = request.anchor, true
		}
		if isKnown {
			if err := conn.recordProof(expected, stated); err != nil {
				return err
			}
		}
	}
	if conn.provenIndex >= min(last.Index, request.anchor.Index) {
		return nil
	}
	return f.requestProof(ctx, conn, request, result, onFrame)
}

// requestProof compares the source's batch at the anchor. A source that has not reached the anchor is
// compared at its own log position instead, with this member's disk or else with a source that has.
func (f *fetcher) requestProof(ctx context.Context, conn *sourceConn, request fetchRequest, result *exchange, onFrame func()) error {
	anchor, sourceLogPosition := request.anchor, result.logPosition
	isBehind := sourceLogPosition.Index < anchor.Index
	if isBehind {
		if expected, isStored := f.log.findStoredLogPosition(ctx, sourceLogPosition.Index); isStored {
			return conn.recordProof(expected, sourceLogPosition)
		}
	}
	var proof exchange
	if err := proof.runRequest(conn.Conn, newLogPositionRequest(anchor.Index, anchor), onFrame); err != nil {
		return err
	}
	if len(proof.batches) > 0 {
		return conn.recordProof(anchor, proof.batches[0].LogPosition())
	}
	if !isBehind || request.isForProof {
		return errUnproven
	}
	others := slices.DeleteFunc(f.rankSources(), func(other feedplan.Source) bool { return other.Name == result.source.Name })
	reference, err := f.askSources(ctx, others, newLogPositionRequest(sourceLogPosition.Index, anchor))
	if err != nil {
		return errUnproven // err may be the mismatch of another source, and must not be charged to this one.
	}
	return conn.recordProof(reference.batches[0].LogPosition(), sourceLogPosition)
}

// newLogPositionRequest asks for the one batch at index.
func newLogPositionRequest(index event.Index, anchor event.LogPosition) fetchRequest {
	return fetchRequest{Query: feedplan.NewQuery(feedplan.AtIndex(index), 1), priority: feedplan.PriorityUrgent, anchor: anchor, isForProof: true}
}

// recordProof compares a log position of this cluster with the source's at the same index.
func (c *sourceConn) recordProof(expected, stated event.LogPosition) error {
	if stated.Index != expected.Index {
		return errUnproven
	}
	err := feedplan.CheckLogPositions(expected, stated)
	if err == nil {
		c.provenIndex = max(c.provenIndex, stated.Index)
	}
	return err
}

func (l *Log) findRecentLogPosition(index event.Index) (event.LogPosition, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.view.FindLogPosition(index)
}

// findStoredLogPosition does not wait for a stalled disk.
func (l *Log) findStoredLogPosition(ctx context.Context, index event.Index) (event.LogPosition, bool) {
	select {
	case batches := <-l.startStoreRead(ctx, feedplan.NewQuery(feedplan.AtIndex(index), 1)):
		if batches != nil {
			return batches[0].LogPosition(), true
		}
	case <-time.After(storeStallTimeout):
	}
	return event.LogPosition{}, false
}

// VerifySource returns nil if the whole committed log of source is this cluster's. getAnchor returns
// a log position that the cluster committed, which should be at or after minIndex.
func (l *Log) VerifySource(ctx context.Context, source service.Endpoint, getAnchor func(ctx context.Context, minIndex event.Index) (event.LogPosition, error)) error {
	stated := l.fetcher.askSource(ctx, feedplan.Source{Endpoint: source}, fetchRequest{}, func() {})
	err := stated.err
	if err == nil {
		err = l.proveLogPosition(ctx, source, stated.logPosition, getAnchor)
	}
	l.exclusions.recordResult(source, err)
	return err
}

// proveLogPosition verifies sourceLogPosition, which source has stated before the call.
func (l *Log) proveLogPosition(ctx context.Context, source service.Endpoint, sourceLogPosition event.LogPosition, getAnchor func(context.Context, event.Index) (event.LogPosition, error)) error {
	anchor, err := getAnchor(ctx, sourceLogPosition.Index)
	switch {
	case err != nil:
		return err
	case anchor.Index < sourceLogPosition.Index:
		return errUnproven
	case anchor.Index == sourceLogPosition.Index:
		return feedplan.CheckLogPositions(anchor, sourceLogPosition)
	}
	return l.fetcher.askSource(ctx, feedplan.Source{Endpoint: source}, fetchRequest{anchor: anchor}, func() {}).err
}

// verifyParent checks the first position of a feed. That its batches continue this member's log
// proves nothing, because the source may have forked after this member's log position.
func (l *Log) verifyParent(ctx context.Context, source service.Endpoint, sourceLogPosition event.LogPosition) (err error) {
	if l.LogPosition().Index < sourceLogPosition.Index {
		// The present parent often delivers that position first.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer cancel()
			_ = l.WaitForIndex(ctx, sourceLogPosition.Index) // Either result ends the proof.
		}()
		err = l.proveLogPosition(ctx, source, sourceLogPosition, l.confirmIndex)
	}
	if l.LogPosition().Index >= sourceLogPosition.Index && !errors.Is(err, feedplan.ErrHistoryMismatch) {
		return l.checkLogPosition(sourceLogPosition)
	}
	return err
}

// watchProof is the progress of proveWatch on one connection.
type watchProof struct {
	connectTime clock.Instant
	// oldIndex, unless 0, covers everything that was committed before connectTime.
	oldIndex event.Index
	// pending is a report after oldIndex that this member has not reached.
	pending  event.LogPosition
	isProven bool
}

// proveWatch takes each report of a watch, and returns true once one has matched a batch that this
// cluster committed after the connection was opened. A copy of the cluster that was running by then lacks
// that batch, and no batch of that copy can follow it.
func (l *Log) proveWatch(proof *watchProof, reported event.LogPosition) (isProven bool) {
	if proof.isProven {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if proof.oldIndex == 0 && l.confirmStartTime > proof.connectTime {
		proof.oldIndex = l.view.GetConfirmedLogPosition().Index
	}
	if proof.oldIndex == 0 || reported.Index <= proof.oldIndex {
		return false
	}
	if proof.pending.Index == 0 {
		proof.pending = reported
	}
	if proof.pending.Index <= l.view.LogPosition().Index {
		own, isKnown := l.view.FindLogPosition(proof.pending.Index)
		proof.isProven, proof.pending = isKnown && own.Checksum == proof.pending.Checksum, event.LogPosition{}
	}
	return proof.isProven
}

// confirmIndex returns a committed log position at or after index, which a source has stated to be committed.
func (l *Log) confirmIndex(ctx context.Context, index event.Index) (event.LogPosition, error) {
	if announced := l.config.GetLeadership().Commit; announced.Index >= index {
		return announced, nil
	}
	return l.confirmAtLeast(ctx, index)
}

// confirmAtLeast is confirmIndex with a new confirmation by the leader.
func (l *Log) confirmAtLeast(ctx context.Context, index event.Index) (event.LogPosition, error) {
	confirmed, err := l.confirmCommitBy(ctx, time.Now().Add(service.DefaultTimeout))
	if err == nil && confirmed.Index < index {
		err = fmt.Errorf("%w: the source has batch %d, but the leader's log ends at %d", feedplan.ErrHistoryMismatch, index, confirmed.Index)
	}
	return confirmed, err
}
