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
)

// view is how much of the log a client has seen. No field moves backward.
type view struct {
	mutex sync.Mutex
	// endOffset is the MinEndOffset of later reads.
	endOffset Offset
	// tip is the highest batch with events that was read. Its checksum covers all earlier batches.
	tip        event.Tip
	lastAppend acknowledgedAppend
	// tipAppend is the last append of tip's batch, or of an earlier one if tip came from a filtered page that did not name it.
	tipAppend tipAppend
	// uncomparedTips are those for which verifyUnreadableTip stood in, and which no server has shown since.
	uncomparedTips []event.Tip
	// refutedTip is zero, or one of them that an accepted server turned out to lack. Each new session must show it.
	refutedTip event.Tip
	// leader and voters are those of the last server that verifyLeader accepted.
	leader service.Endpoint
	voters service.VoterSet
}

func (v *view) getPosition() (endOffset Offset, tip event.Tip) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.endOffset, v.tip
}

func (v *view) observeReceipt(requestID string, receipt Receipt) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if receipt.Count > 0 && receipt.Offset >= v.lastAppend.offset {
		v.lastAppend = acknowledgedAppend{requestID: requestID, offset: receipt.Offset, isDuplicate: receipt.Duplicate}
	}
	v.endOffset = max(v.endOffset, receipt.Offset+Offset(receipt.Count))
}

// observePage extends the view, or fails if page contradicts it.
func (v *view) observePage(page service.Page) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var tipBatch event.Batch
	defer func() { v.tipAppend.observeBatch(tipBatch) }()
	for _, batch := range page.Batches {
		if batch.Index() == v.tip.Index && batch.Tip() != v.tip || batch.Index() == v.tip.Index+1 && !batch.Follows(v.tip) {
			return newHistoryError(v.tip)
		}
		if batch.Index() > v.tip.Index && batch.EventCount() > 0 {
			v.tip, tipBatch = batch.Tip(), batch
		}
	}
	if page.Selection != nil && page.Selection.Tip.Index > v.tip.Index {
		v.tip = page.Selection.Tip
	}
	if page.Selection != nil && page.Selection.Tip == v.tip {
		v.tipAppend.observeAppend(page.Selection.TipAppend, v.tip.EndOffset)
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
	v.mutex.Lock()
	tip, refutedTip, evidence := v.tip, v.refutedTip, v.getTipEvidenceLocked()
	v.mutex.Unlock()
	if err := compareTip(ctx, current, refutedTip, service.DefaultTimeout); err != nil {
		return err
	}
	err := compareTip(ctx, current, tip, historyReadTimeout)
	if errors.Is(err, ErrLagging) && !problem.IsArchiveFailure(err) {
		err = compareTip(ctx, current, tip, service.DefaultTimeout)
	}
	if err == nil {
		current.verifiedEndOffset = tip.EndOffset
	} else if problem.IsArchiveFailure(err) && evidence.requestID != "" {
		err = v.verifyUnreadableTip(ctx, current, tip, evidence)
	}
	if err != nil {
		return err
	}
	current.isHistoryVerified = true
	v.startRechecks(current)
	return nil
}

// compareTip succeeds if the server shows the batch at tip within timeout, or if tip is zero.
func compareTip(ctx context.Context, current *session, tip event.Tip, timeout time.Duration) error {
	if tip.EndOffset == 0 {
		return nil
	}
	reply, err := readCommittedEvent(ctx, current, tip.EndOffset-1, timeout)
	if err != nil {
		return err
	}
	// A token that is limited to topics gets only the tip of the batch.
	hasTip := reply.Page.Selection != nil && reply.Page.Selection.Tip == tip
	if !hasTip && !slices.ContainsFunc(reply.Page.Batches, func(batch event.Batch) bool { return batch.Tip() == tip }) {
		return newHistoryError(tip)
	}
	return nil
}

func newHistoryError(tip event.Tip) error {
	return fmt.Errorf("%w: its log through offset %d differs from what this client read; find out whether the cluster was restored before reading on",
		ErrHistoryMismatch, max(tip.EndOffset, 1)-1)
}
