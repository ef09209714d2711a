package sequencer

import (
	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/problem"
)

// lookupQueue holds the unresolved request IDs that the driver has not taken yet.
type lookupQueue struct {
	queued        []*idState
	inflightCount int
}

func (q *lookupQueue) addIfUnresolved(state *idState) {
	if state.status == statusUnresolved && !state.isLookupPending {
		state.isLookupPending = true
		state.referenceCount++
		q.queued = append(q.queued, state)
	}
}

// getByteCount counts toward Limits.MaxPendingBytes, because queued lookups outlive their
// expired attempts while the index rebuilds or its disk hangs.
func (q *lookupQueue) getByteCount() int { return len(q.queued) * attemptOverheadBytes }

// NextLookup returns a request ID for the driver to pass to dedup.Index.Lookup. Lookups may run
// in parallel and finish in any order, each with one call to CompleteLookup.
func (s *Sequencer) NextLookup() (requestID string, exists bool) {
	queue := &s.lookups
	for len(queue.queued) > 0 && queue.inflightCount < s.limits.MaxInflightLookups && s.ids.isLogCovered() {
		state := queue.queued[0]
		queue.queued[0], queue.queued = nil, queue.queued[1:]
		if hasAttempts := state.referenceCount > 1; hasAttempts {
			queue.inflightCount++
			return state.requestID, true
		}
		s.ids.release(state)
	}
	return "", false
}

// CompleteLookup takes the results of dedup.Index.Lookup for an ID from this Sequencer's NextLookup.
func (s *Sequencer) CompleteLookup(requestID string, result dedup.Result, err error) {
	state := s.ids.states.find(requestID, s.ids.states.hashRequestID(requestID))
	state.isLookupPending = false
	s.lookups.inflightCount--
	switch {
	case err != nil:
		refusal := problem.Errorf(problem.Overloaded, "the leader could not look up request ID %q: %v; retry later", requestID, err)
		for state.waiters.first != nil {
			s.refuseAttempt(state.waiters.first, refusal)
		}
	case result.IsFound:
		state.status, state.original = statusCommitted, result.Original
		s.routeAttempts(&state.waiters)
	case result.AbsentBefore >= state.requiredOffset:
		state.status = statusAbsent
		s.routeAttempts(&state.waiters)
	default:
		// The index is rebuilding. The lookup is repeated once it covers the log again.
		s.ids.indexedOffset = result.AbsentBefore
		s.lookups.addIfUnresolved(state)
	}
	s.ids.release(state)
}
