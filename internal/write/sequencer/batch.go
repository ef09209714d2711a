package sequencer

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// NextBatch answers expired attempts, and returns the next batch to encode and propose, or nil.
func (s *Sequencer) NextBatch(now clock.Instant, timestamp event.Timestamp) *event.UnencodedBatch {
	s.expireAttempts(now)
	s.routeReleasedAttempts()
	defer s.evictHeldAttempts(now)
	s.nextBatchAt = clock.Never
	if s.admission != AdmissionOpen || s.IsWaitingForIndex() {
		return nil
	}
	if admissionTime := s.window.getAdmissionTime(now, s.ready.Len(), s.readyBytes, &s.limits, s.commitDuration); now < admissionTime {
		s.nextBatchAt = admissionTime
		return nil
	}
	states, batchBytes := s.orderReadyAttempts()
	if len(states) == 0 {
		return nil
	}
	draft := &event.UnencodedBatch{Term: s.term, CommitIndex: s.commitIndex, Timestamp: timestamp, Appends: s.batchAppends}
	s.batchAppends = nil
	s.lastIndex++
	s.window.add(states, batchBytes, now)
	return draft
}

// orderReadyAttempts moves one batch of appends from ready to batchAppends, and returns their
// states. `after` is checked here and not on arrival: a queued predecessor can still expire.
func (s *Sequencer) orderReadyAttempts() (states []*idState, batchBytes int) {
	states = make([]*idState, 0, min(s.ready.Len(), s.limits.BatchBytes/attemptOverheadBytes))
	s.batchAppends = make([]event.Append, 0, cap(states))
	for s.ready.GetFirst() != nil {
		size := s.ready.GetFirst().Append.Size()
		if batchBytes > 0 && batchBytes+size > s.limits.BatchBytes {
			break
		}
		switch current := s.unlinkAttempt(s.ready.GetFirst()); {
		case current.state.status != statusAbsent:
			s.routeAttempt(current)
		case current.isAheadOfChain():
			s.holdInChain(current)
		case current.predecessor != nil && !current.predecessor.satisfiesAfter() && !current.followsAcknowledgedAppend():
			s.holdAttempt(current)
		default:
			if err := s.claimKafkaSequences(&current.Append); err != nil {
				s.refuseAttempt(current, err)
				break
			}
			s.orderAttempt(current)
			states = append(states, current.state)
			batchBytes += size
		}
		s.routeReleasedAttempts()
	}
	return states, batchBytes
}

func (s *Sequencer) orderAttempt(current *attempt) {
	s.batchAppends = append(s.batchAppends, current.Append)
	current.isOriginal, current.Append.Payload, current.Append.Frame = true, nil, nil
	state := current.state
	state.status = statusOrdered
	state.original = dedup.Original{Offset: s.endOffset, EventCount: current.Append.EventCount, ContentDigest: current.ContentDigest}
	s.endOffset += event.Offset(current.Append.EventCount)
	state.referenceCount++
	// The waiters of an absent ID are its successors, which have already passed through ready.
	for state.waiters.GetLast() != nil {
		s.markReady(s.unlinkAttempt(state.waiters.GetLast()), true)
	}
	current.addTo(&state.waiters)
	if current.chain != nil {
		s.settleAttempt(current)
	}
}

// holdAttempt keeps an attempt until its predecessor is ordered. The predecessor may be in a
// slow relay or about to be resent, so an immediate refusal would break a valid chain.
func (s *Sequencer) holdAttempt(current *attempt) {
	s.lookups.addIfUnresolved(current.predecessor, current.ChainPosition.ChainID)
	current.addTo(&current.predecessor.waiters)
	s.markHeld(current)
	s.reserveConfirmationTime(current)
}
