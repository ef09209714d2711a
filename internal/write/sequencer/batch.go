package sequencer

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/prefetch"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// NextBatch answers expired attempts, and returns the next batch to encode and propose, or nil.
func (s *Sequencer) NextBatch(now clock.Instant, timestamp event.Timestamp) *event.UnencodedBatch {
	s.expireAttempts(now)
	s.routeReleasedAttempts()
	defer s.evictHeldAttempts(now)
	isStateReady := s.updateConditions()
	s.nextBatchAt = clock.Never
	defer func() { s.nextBatchAt = min(s.nextBatchAt, s.getStatePollTime(now, isStateReady)) }()
	if !isStateReady || s.admission != AdmissionOpen || s.IsWaitingForIndex() {
		return nil
	}
	if admissionTime := s.window.getAdmissionTime(now, s.ready.Len(), s.readyBytes, &s.limits, s.commitDuration); now < admissionTime {
		s.nextBatchAt = admissionTime
		return nil
	}
	if s.orderReadyAttempts(now); len(s.batchAppends) == 0 {
		return nil
	}
	draft := &event.UnencodedBatch{Term: s.term, CommitIndex: s.commitIndex, Timestamp: timestamp, Appends: s.batchAppends, StateChanges: s.conditions.TakeStateChanges()}
	s.window.add(s.forming)
	s.forming, s.batchAppends = inflightBatch{}, nil
	s.lastIndex++
	return draft
}

// orderReadyAttempts moves one batch of appends from ready to forming and batchAppends.
// `after` is checked here and not on arrival: a queued predecessor can still expire.
func (s *Sequencer) orderReadyAttempts(now clock.Instant) {
	count, firstOffset := s.ready.Len(), s.endOffset
	if appendBytes := s.readyBytes - count*attemptOverheadBytes; appendBytes > s.limits.BatchBytes {
		count = count*s.limits.BatchBytes/appendBytes*9/8 + 1
	}
	if s.hasUnframedAfterFrame {
		s.gatherUnframedAttempts()
	}
	s.forming = inflightBatch{appends: make(orderedAppends, 0, count), receipts: make(Replies, 0, count), builtAt: now}
	s.batchAppends = make([]event.Append, 0, count)
	for i := 0; s.ready.GetFirst() != nil; i++ {
		if i%prefetch.GroupSize == 0 {
			s.prefetchReady()
		}
		// A frame that two batches shared would be compressed again.
		next := &s.ready.GetFirst().Append
		size := next.Size()
		if count := len(s.batchAppends); next.Frame != nil && (count == 0 || s.batchAppends[count-1].Frame != next.Frame) {
			size = next.Frame.AppendBytes
		}
		if s.forming.byteCount > 0 && s.forming.byteCount+size > s.limits.BatchBytes {
			break
		}
		switch current := s.unlinkAttempt(s.ready.GetFirst()); {
		case current.state.status != statusAbsent:
			markIfDuplicate(current.Request, current.state)
			s.routeAttempt(current)
		case current.isAheadOfChain():
			s.holdInChain(current)
		case current.predecessor != nil && !current.predecessor.satisfiesAfter():
			s.holdAttempt(current)
		case s.claimAppend(current, int(s.endOffset-firstOffset)):
			s.orderAttempt(current)
		}
		s.routeReleasedAttempts()
	}
}

// prefetchReady loads what the ordering of the first ready attempts uses, which has left the cache if they have waited.
// Each loop follows pointers that the previous one has loaded.
func (s *Sequencer) prefetchReady() {
	group := make([]*attempt, 0, prefetch.GroupSize)
	for current := range s.ready.IterateElements {
		if group = append(group, current); len(group) == cap(group) {
			break
		}
	}
	for _, current := range group {
		prefetch.LoadObject(current.state)
		prefetch.LoadObject(current.Request)
	}
	for _, current := range group {
		s.ids.prefetchBuckets(current.state.hash)
		prefetch.LoadString(current.state.requestID)
	}
}

func (s *Sequencer) orderAttempt(current *attempt) {
	s.batchAppends = append(s.batchAppends, current.Append)
	state := current.state
	state.status = statusOrdered
	state.original = dedup.Original{Offset: s.endOffset, EventCount: current.Append.EventCount, ContentDigest: current.ContentDigest}
	s.endOffset += event.Offset(current.Append.EventCount)
	s.ids.ordered.add(state)
	s.forming.addAppend(current)
	// The waiters of an absent ID are its successors, which have already passed through ready.
	for state.waiters.GetLast() != nil {
		s.markReady(s.unlinkAttempt(state.waiters.GetLast()), true)
	}
	if state.referenceCount > 1 {
		s.forming.addState(state)
	}
	if current.chain != nil {
		s.settleAttempt(current)
	}
	s.recycleAttempt(current)
}

// holdAttempt keeps an attempt until its predecessor is ordered. The predecessor may be in a
// slow relay or about to be resent, so an immediate refusal would break a valid chain.
func (s *Sequencer) holdAttempt(current *attempt) {
	s.lookups.addIfUnresolved(current.predecessor, current.ChainPosition.ChainID)
	current.addTo(&current.predecessor.waiters)
	s.markHeld(current)
	s.reserveConfirmationTime(current)
}
