package sequencer

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// inflightBatch is an uncommitted batch. It takes over from the attempts of its appends, so its commit does no work for each
// of them. By then they would have left the CPU's cache. See journal/decisions/leader-cpu.md.
type inflightBatch struct {
	appends orderedAppends
	// receipts[i] answers appends[i] at the commit. failedCount of them have lost their Receiver to an earlier reply.
	receipts    Replies
	failedCount int
	// states are those of its request IDs that an attempt has named since they were ordered.
	states    []*idState
	endOffset event.Offset
	// pendingBytes is what the unanswered appends count toward Limits.MaxPendingBytes.
	byteCount, pendingBytes int
	// builtAt is clock.Never for a control batch.
	builtAt clock.Instant
}

type orderedAppend struct {
	requestID   string
	original    dedup.Original
	deadline    clock.Instant
	queuedBytes int
}

type orderedAppends []orderedAppend

func (a orderedAppends) iterateOriginals(yield func(requestID string, original dedup.Original) bool) {
	for i := 0; i < len(a) && yield(a[i].requestID, a[i].original); i++ {
	}
}

// addAppend takes an attempt whose state has just been ordered.
func (b *inflightBatch) addAppend(current *attempt) {
	original := current.state.original
	b.appends = append(b.appends, orderedAppend{current.Append.RequestID, original, current.Deadline, current.byteCount})
	b.receipts = append(b.receipts, newReceiptReply(current.Request, original, false))
	b.endOffset = original.Offset + event.Offset(original.EventCount)
	b.byteCount, b.pendingBytes = b.byteCount+current.byteCount-attemptOverheadBytes, b.pendingBytes+current.byteCount
}

// addState makes the batch's commit raise the status of state.
func (b *inflightBatch) addState(state *idState) {
	state.referenceCount++
	b.states = append(b.states, state)
}

// appendReceipts may return the batch's own memory.
func (b *inflightBatch) appendReceipts(replies Replies) Replies {
	if b.failedCount > 0 {
		b.receipts = slices.DeleteFunc(b.receipts, func(receipt Reply) bool { return receipt.Receiver == nil })
	}
	if len(replies) == 0 {
		return b.receipts
	}
	return append(replies, b.receipts...)
}

// failOrderedAppends answers the appends of batch whose deadline is not after cutoff, and returns the first deadline of the others.
func (s *Sequencer) failOrderedAppends(batch *inflightBatch, cutoff clock.Instant, err error) (nextDeadline clock.Instant) {
	nextDeadline = clock.Never
	for i := range batch.appends {
		switch ordered, receipt := &batch.appends[i], &batch.receipts[i]; {
		case ordered.deadline > cutoff:
			nextDeadline = min(nextDeadline, ordered.deadline)
		case receipt.Receiver != nil:
			s.replies, receipt.Receiver = append(s.replies, Reply{Address: receipt.Address, Err: err}), nil
			batch.failedCount++
			batch.pendingBytes, s.window.pendingBytes = batch.pendingBytes-ordered.queuedBytes, s.window.pendingBytes-ordered.queuedBytes
		}
	}
	return nextDeadline
}
