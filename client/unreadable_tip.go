package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

var errLogPositionRefuted = errors.New("the server's log differs from a batch that this client read")

// logPositionAppend is the last append of a batch that the client has read. The leader's index confirms it without the archive.
type logPositionAppend struct {
	acknowledgedAppend
	endOffset Offset
}

// observeBatch ignores a nil batch.
func (a *logPositionAppend) observeBatch(batch event.Batch) {
	if batch == nil {
		return
	}
	a.observeAppend(event.NewLogPositionAppend(batch), batch.EndOffset())
}

// observeAppend ignores a zero last.
func (a *logPositionAppend) observeAppend(last event.LogPositionAppend, endOffset Offset) {
	if last.RequestID != "" {
		*a = logPositionAppend{acknowledgedAppend{requestID: last.RequestID, offset: last.Offset}, endOffset}
	}
}

// readCommittedEvent requests the event at offset from the server's own log. timeout bounds the server's work, and not the transfer.
func readCommittedEvent(ctx context.Context, current *session, offset Offset, timeout time.Duration) (clientproto.Reply, error) {
	request := ReadRequest{From: offset, Limit: 1, Consistency: ConsistencyFollower, MinEndOffset: offset + 1}
	return current.roundTrip(ctx, clientproto.Request{Kind: clientproto.KindRead, Read: request, Timeout: timeout})
}

// hasReachedOffset reports whether the server has a leader and a log through endOffset. It reads no event.
func hasReachedOffset(ctx context.Context, current *session, endOffset Offset) bool {
	request := ReadRequest{From: math.MaxInt64 / 2, Limit: 1, Consistency: ConsistencyFollower, MinEndOffset: endOffset}
	reply, err := current.roundTrip(ctx, clientproto.Request{Kind: clientproto.KindRead, Read: request, Timeout: historyReadTimeout})
	return err == nil && reply.Page.EndOffset >= endOffset
}

// getLogPositionEvidenceLocked returns an append that ends the batch at the view's log position or follows it.
// After a filtered page without a LogPositionAppend the client may know none, and the result is zero.
func (v *view) getLogPositionEvidenceLocked() acknowledgedAppend {
	if v.logPositionAppend.endOffset == v.logPosition.EndOffset {
		return v.logPositionAppend.acknowledgedAppend
	}
	if v.lastAppend.offset >= v.logPosition.EndOffset {
		return v.lastAppend
	}
	return acknowledgedAppend{}
}

// verifyUnreadableLogPosition provisionally accepts a server that has evidence, and has stated that its archive fails to supply the batch at log position.
func (v *view) verifyUnreadableLogPosition(ctx context.Context, current *session, logPosition event.LogPosition, evidence acknowledgedAppend) error {
	if err := evidence.verifyOffset(ctx, current); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !slices.Contains(v.uncomparedLogPositions, logPosition) {
		v.uncomparedLogPositions = append(v.uncomparedLogPositions, logPosition)
	}
	return nil
}

// startRechecks runs recheckLogPosition for each of v.uncomparedLogPositions.
func (v *view) startRechecks(current *session) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, logPosition := range v.uncomparedLogPositions {
		go v.recheckLogPosition(current, logPosition)
	}
}

// recheckLogPosition repeats compareLogPosition until it has a result or current closes. A mismatch closes current.
func (v *view) recheckLogPosition(current *session, logPosition event.LogPosition) {
	ctx := current.conn.Context()
	for delay := minHistoryRecheckDelay; ; delay = min(2*delay, maxHistoryRecheckDelay) {
		if notify.Sleep(ctx, delay); ctx.Err() != nil {
			return
		}
		switch err := compareLogPositionOnNewSession(ctx, current, logPosition); {
		case err == nil:
			v.mutex.Lock()
			v.uncomparedLogPositions = slices.DeleteFunc(v.uncomparedLogPositions, func(other event.LogPosition) bool { return other == logPosition })
			v.mutex.Unlock()
			return
		case errors.Is(err, ErrHistoryMismatch):
			v.mutex.Lock()
			v.refutedLogPosition = logPosition
			v.mutex.Unlock()
			current.closeWithCause(errLogPositionRefuted)
			return
		}
	}
}

// compareLogPositionOnNewSession does not use current, because a server runs one read or tail at a time for each connection.
func compareLogPositionOnNewSession(ctx context.Context, current *session, logPosition event.LogPosition) error {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	opened, err := current.dialServer(ctx, current.address)
	if err != nil {
		return err
	}
	defer opened.close()
	return compareLogPosition(ctx, opened, logPosition, service.DefaultTimeout)
}
