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

var errTipRefuted = errors.New("the server's log differs from a batch that this client read")

// tipAppend is the last append of a batch that the client has read. The leader's index confirms it without the archive.
type tipAppend struct {
	acknowledgedAppend
	endOffset Offset
}

// observeBatch ignores a nil batch.
func (a *tipAppend) observeBatch(batch event.Batch) {
	if batch == nil {
		return
	}
	a.observeAppend(event.NewTipAppend(batch), batch.EndOffset())
}

// observeAppend ignores a zero last.
func (a *tipAppend) observeAppend(last event.TipAppend, endOffset Offset) {
	if last.RequestID != "" {
		*a = tipAppend{acknowledgedAppend{requestID: last.RequestID, offset: last.Offset}, endOffset}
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

// getTipEvidenceLocked returns an append that ends the batch at the view's tip or follows it.
// After a filtered page without a TipAppend the client may know none, and the result is zero.
func (v *view) getTipEvidenceLocked() acknowledgedAppend {
	if v.tipAppend.endOffset == v.tip.EndOffset {
		return v.tipAppend.acknowledgedAppend
	}
	if v.lastAppend.offset >= v.tip.EndOffset {
		return v.lastAppend
	}
	return acknowledgedAppend{}
}

// verifyUnreadableTip provisionally accepts a server that has evidence, and has stated that its archive fails to supply the batch at tip.
func (v *view) verifyUnreadableTip(ctx context.Context, current *session, tip event.Tip, evidence acknowledgedAppend) error {
	if err := evidence.verifyOffset(ctx, current); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !slices.Contains(v.uncomparedTips, tip) {
		v.uncomparedTips = append(v.uncomparedTips, tip)
	}
	return nil
}

// startRechecks runs recheckTip for each of v.uncomparedTips.
func (v *view) startRechecks(current *session) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, tip := range v.uncomparedTips {
		go v.recheckTip(current, tip)
	}
}

// recheckTip repeats compareTip until it has a result or current closes. A mismatch closes current.
func (v *view) recheckTip(current *session, tip event.Tip) {
	ctx := current.conn.Context()
	for delay := minHistoryRecheckDelay; ; delay = min(2*delay, maxHistoryRecheckDelay) {
		if notify.Sleep(ctx, delay); ctx.Err() != nil {
			return
		}
		switch err := compareTipOnNewSession(ctx, current, tip); {
		case err == nil:
			v.mutex.Lock()
			v.uncomparedTips = slices.DeleteFunc(v.uncomparedTips, func(other event.Tip) bool { return other == tip })
			v.mutex.Unlock()
			return
		case errors.Is(err, ErrHistoryMismatch):
			v.mutex.Lock()
			v.refutedTip = tip
			v.mutex.Unlock()
			current.closeWithCause(errTipRefuted)
			return
		}
	}
}

// compareTipOnNewSession does not use current, because a server runs one read or tail at a time for each connection.
func compareTipOnNewSession(ctx context.Context, current *session, tip event.Tip) error {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	opened, err := current.dialServer(ctx, current.address)
	if err != nil {
		return err
	}
	defer opened.close()
	return compareTip(ctx, opened, tip, service.DefaultTimeout)
}
