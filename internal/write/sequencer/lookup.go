package sequencer

import (
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// NextLookup returns a request ID for the driver to pass to dedup.Index.Lookup. Lookups may run
// in parallel and finish in any order, each with one call to CompleteLookup. chainID names the sender.
func (s *Sequencer) NextLookup() (requestID string, chainID uint64, exists bool) {
	queue := &s.lookups
	for queue.getCount() > 0 && queue.inflightCount < s.limits.MaxInflightLookups && s.ids.isLogCovered() {
		state, chainID := queue.takeNext()
		if hasAttempts := state.referenceCount > 1; hasAttempts {
			queue.inflightCount++
			return state.requestID, chainID, true
		}
		s.ids.release(state)
	}
	return "", 0, false
}

// DeferLookup reports, at most once before CompleteLookup, that a lookup waits to read the log. It
// then shares no limit with other lookups, and its appends are held. The driver bounds such lookups.
func (s *Sequencer) DeferLookup(requestID string) {
	state := s.ids.states.find(requestID, s.ids.states.hashRequestID(requestID))
	state.isLookupDeferred = true
	s.lookups.inflightCount--
	for waiter := range state.waiters.IterateElements {
		s.markHeld(waiter)
	}
}

// ReportUnreadableHit reports, between DeferLookup and CompleteLookup, that the index has the ID's hash in
// an archived batch whose read has failed or is late. That suffices for `after`, and never for a duplicate.
func (s *Sequencer) ReportUnreadableHit(requestID string) {
	state := s.ids.states.find(requestID, s.ids.states.hashRequestID(requestID))
	if state.hasUnreadableHit = true; state.satisfiesAfter() {
		s.routeAttempts(&state.waiters)
	}
}

// CompleteLookup takes the results of dedup.Index.Lookup for an ID from this Sequencer's NextLookup.
func (s *Sequencer) CompleteLookup(requestID string, result dedup.Result, err error) {
	state := s.ids.states.find(requestID, s.ids.states.hashRequestID(requestID))
	if !state.isLookupDeferred {
		s.lookups.inflightCount--
	}
	if err != nil {
		s.refuseWaiters(state, err)
	}
	state.isLookupPending, state.isLookupDeferred = false, false
	switch {
	case err != nil:
	case result.IsFound:
		state.status, state.original = statusCommitted, result.Original
		s.routeAttempts(&state.waiters)
	case result.AbsentBefore >= state.requiredOffset:
		state.status = statusAbsent
		s.routeAttempts(&state.waiters)
	default:
		// The index is rebuilding. The lookup is repeated once it covers the log again.
		s.ids.indexedOffset = result.AbsentBefore
		s.lookups.addIfUnresolved(state, 0)
	}
	s.ids.release(state)
}

func (s *Sequencer) refuseWaiters(state *idState, lookupError error) {
	refusal := problem.Errorf(problem.Overloaded, "the leader could not look up request ID %q: %v; retry later", state.requestID, lookupError)
	for waiter := state.waiters.GetFirst(); waiter != nil; waiter = state.waiters.GetFirst() {
		if waiter.isKafkaBatchWithUnreadPredecessor() {
			s.refuseAttempt(waiter, problem.ErrUnreadablePredecessor)
		} else {
			s.refuseAttempt(waiter, refusal)
		}
	}
}
