package sequencer

import (
	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
)

// idStatus is what the sequencer knows about a request ID. It only rises during a term.
type idStatus uint8

const (
	statusUnresolved idStatus = iota
	// statusAbsent: the whole log, uncommitted batches included, lacks the request ID.
	statusAbsent
	// statusOrdered: the request ID is in an uncommitted batch.
	statusOrdered
	statusCommitted
)

// idState is shared by all attempts that name one request ID, as their own or as `after`.
// The ID can be ordered only through its idState, so however long a lookup takes, nothing
// ordered since it began can be missed.
type idState struct {
	requestID string
	// hash and nextInBucket belong to idMap.
	hash         uint64
	nextInBucket *idState
	// requiredOffset is idTable.firstOffset at creation. The ID is not in the log at or after
	// it, so the index has to prove absence only before it.
	requiredOffset event.Offset
	// original is valid from statusOrdered.
	original dedup.Original
	// waiters wait for status to rise.
	waiters attemptList
	// attemptCount counts the unanswered attempts with this request ID.
	attemptCount int32
	// referenceCount counts attempts, a pending lookup, and the window or idTable.committed.
	referenceCount  int32
	status          idStatus
	isLookupPending bool
}

// idTable holds the request IDs that are in use or that the index may lack.
//
// Invariant: states has every request ID in the log at or after firstOffset.
type idTable struct {
	states      idMap
	firstOffset event.Offset
	// committed holds the committed request IDs from firstOffset, in log order.
	committed     []*idState
	indexedOffset event.Offset
}

// create adds a request ID that states lacks. An absentBefore below firstOffset proves
// nothing: another copy may have been ordered, committed and evicted since the probe.
func (t *idTable) create(requestID string, absentBefore event.Offset) *idState {
	state := &idState{requestID: requestID, requiredOffset: t.firstOffset}
	if absentBefore >= state.requiredOffset {
		state.status = statusAbsent
	}
	t.states.add(state)
	return state
}

func (t *idTable) release(state *idState) {
	if state.referenceCount--; state.referenceCount == 0 {
		t.states.remove(state)
	}
}

// markCommitted takes over the window's reference to state.
func (t *idTable) markCommitted(state *idState) {
	state.status = statusCommitted
	t.committed = append(t.committed, state)
}

// evictIndexed releases the committed IDs that the index has, except the last retainedCount.
func (t *idTable) evictIndexed(retainedCount int) {
	for len(t.committed) > retainedCount && t.committed[0].original.Offset < t.indexedOffset {
		oldest := t.committed[0]
		t.committed[0], t.committed = nil, t.committed[1:]
		t.firstOffset = oldest.original.Offset + event.Offset(oldest.original.EventCount)
		t.release(oldest)
	}
}

// isLogCovered reports whether the index and the table together cover the whole log.
func (t *idTable) isLogCovered() bool { return t.indexedOffset >= t.firstOffset }
