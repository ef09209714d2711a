package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// view is how much of the log a client has seen. No field moves backward.
type view struct {
	mutex sync.Mutex
	// endOffset is the MinEndOffset of later reads.
	endOffset Offset
	// logPosition is the highest batch with events that was read. Its checksum covers all earlier batches.
	logPosition event.LogPosition
	lastAppend  acknowledgedAppend
	// leader is that of the last server that verifyLeader accepted.
	leader service.Endpoint
}

func (v *view) getPosition() (endOffset Offset, logPosition event.LogPosition) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.endOffset, v.logPosition
}

func (v *view) observeReceipt(requestID string, receipt Receipt) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if receipt.Count > 0 && receipt.Offset >= v.lastAppend.offset {
		v.lastAppend = acknowledgedAppend{requestID: requestID, offset: receipt.Offset}
	}
	v.endOffset = max(v.endOffset, receipt.Offset+Offset(receipt.Count))
}

// observePage extends the view, or fails if page contradicts it.
func (v *view) observePage(page service.Page) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, batch := range page.Batches {
		if batch.Index() == v.logPosition.Index && batch.LogPosition() != v.logPosition || batch.Index() == v.logPosition.Index+1 && !batch.Follows(v.logPosition) {
			return newHistoryError(v.logPosition)
		}
		if batch.Index() > v.logPosition.Index && batch.EventCount() > 0 {
			v.logPosition = batch.LogPosition()
		}
	}
	if page.Selection != nil && page.Selection.LogPosition.Index > v.logPosition.Index {
		v.logPosition = page.Selection.LogPosition
	}
	// An empty page's NextOffset repeats the request's From, which may lie beyond the log.
	if page.NextOffset > page.From {
		v.endOffset = max(v.endOffset, page.NextOffset)
	}
	if page.IsLeaderRead {
		v.endOffset = max(v.endOffset, page.EndOffset)
	}
	return nil
}

// verifyHistory checks, once for each connection, that the server's log includes the view.
// The cluster ID alone would miss a cluster whose disks were all restored from older images.
func (v *view) verifyHistory(ctx context.Context, current *session) error {
	if current.isHistoryVerified {
		return nil
	}
	_, logPosition := v.getPosition()
	err := compareLogPosition(ctx, current, logPosition, historyReadTimeout)
	if errors.Is(err, ErrLagging) && !problem.IsArchiveFailure(err) {
		err = compareLogPosition(ctx, current, logPosition, service.DefaultTimeout)
	}
	// If the batch is trimmed or in an unreadable archive, the equal cluster ID stands for the comparison.
	if err != nil && !problem.IsArchiveFailure(err) && !errors.Is(err, ErrTrimmed) {
		return err
	}
	current.isHistoryVerified = true
	return nil
}

// compareLogPosition succeeds if the server shows the batch at log position within timeout, or if log position is zero.
func compareLogPosition(ctx context.Context, current *session, logPosition event.LogPosition, timeout time.Duration) error {
	if logPosition.EndOffset == 0 {
		return nil
	}
	request := service.ReadRequest{From: logPosition.EndOffset - 1, Limit: 1, Consistency: ConsistencyFollower, MinEndOffset: logPosition.EndOffset}
	reply, err := current.roundTrip(ctx, clientproto.Request{Kind: clientproto.KindRead, Read: request, Timeout: timeout})
	if err != nil {
		return err
	}
	// A token that is limited to topics gets only the log position of the batch.
	hasLogPosition := reply.Page.Selection != nil && reply.Page.Selection.LogPosition == logPosition
	if !hasLogPosition && !slices.ContainsFunc(reply.Page.Batches, func(batch event.Batch) bool { return batch.LogPosition() == logPosition }) {
		return newHistoryError(logPosition)
	}
	return nil
}

func newHistoryError(logPosition event.LogPosition) error {
	return fmt.Errorf("%w: its log through offset %d differs from what this client read; find out whether the cluster was restored before reading on",
		ErrHistoryMismatch, max(logPosition.EndOffset, 1)-1)
}
