package client

import (
	"context"
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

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
	var last event.DirectoryEntry
	for stored := range batch.Directory() {
		last = stored
	}
	*a = tipAppend{acknowledgedAppend{requestID: string(last.RequestID), offset: last.Offset}, batch.EndOffset()}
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

// verifyUnreadableTip checks a server that cannot obtain the batch at the view's tip, by an append that ends that
// batch or follows it. After a filtered page the client may know none. The server then gets appends, on the evidence
// of the earlier appends, but its history stays unverified, and its receipts are no evidence for reads.
func (v *view) verifyUnreadableTip(ctx context.Context, current *session, isForAppends bool) (isChecked bool, err error) {
	v.mutex.Lock()
	evidence, coversTip := v.tipAppend.acknowledgedAppend, v.tipAppend.endOffset == v.tip.EndOffset
	if !coversTip && v.uncomparedTip != v.tip && v.lastAppend.requestID != "" && v.lastAppend.offset >= v.tip.EndOffset {
		evidence, coversTip = v.lastAppend, true
	}
	if !coversTip && isForAppends {
		v.uncomparedTip = v.tip
	}
	v.mutex.Unlock()
	if !coversTip && !isForAppends {
		return false, nil
	}
	if err := evidence.verifyOffset(ctx, current); err != nil {
		return false, err
	}
	current.isHistoryVerified = coversTip
	return true, nil
}
