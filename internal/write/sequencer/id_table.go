package sequencer

import (
	"sync/atomic"
	"unsafe"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// idStatus is what the sequencer knows about a request ID. It only rises while an attempt refers to it.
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
	// attemptCount counts the attempts with this request ID.
	attemptCount int32
	// referenceCount counts attempts, a pending lookup, and in statusOrdered its batch.
	referenceCount  int32
	status          idStatus
	isLookupPending bool
	// isLookupDeferred is true from DeferLookup to CompleteLookup.
	isLookupDeferred bool
	// hasUnreadableHit is true after ReportUnreadableHit. hasHadAttempt is true once attemptCount has been positive.
	hasUnreadableHit, hasHadAttempt bool
}

// satisfiesAfter reports whether an append that names this request ID as `after` may be ordered. A hit of the
// index may be a hash collision, so it does not count for an ID that a producer is trying to append.
func (s *idState) satisfiesAfter() bool {
	return s.status >= statusOrdered || s.status == statusUnresolved && s.hasUnreadableHit && !s.hasHadAttempt
}

// idTable holds the request IDs that are in use or that the index may lack.
//
// Invariant: ordered has every request ID in the log at or after firstOffset.
type idTable struct {
	states      idMap
	firstOffset event.Offset
	ordered     orderedIDs
	// committedOffset is the end of the last committed batch.
	committedOffset event.Offset
	indexedOffset   event.Offset
	free            freeList[idState]
}

// prefetchBuckets loads the first memory that any operation on hash needs. In a loop of nothing
// else, the cache misses overlap. The loads are atomic because the compiler would remove plain ones.
func (t *idTable) prefetchBuckets(hash uint64) {
	atomic.LoadUint64(t.ordered.getBucket(hash))
	atomic.LoadPointer((*unsafe.Pointer)(unsafe.Pointer(t.states.getBucket(hash))))
}

// acquireID returns the state of requestID with one more reference. An absentBefore below firstOffset
// proves nothing: another copy may have been ordered, committed and evicted since the probe.
func (s *Sequencer) acquireID(requestID string, hash uint64, absentBefore event.Offset) *idState {
	t := &s.ids
	state := t.states.find(requestID, hash)
	if state == nil {
		state = t.free.takeObject()
		*state = idState{requestID: requestID, hash: hash, requiredOffset: t.firstOffset}
		if original, exists := t.ordered.find(requestID, hash); exists && original.Offset < t.committedOffset {
			state.status, state.original = statusCommitted, original
		} else if exists {
			state.status, state.original = statusOrdered, original
			s.window.findBatch(original.Offset).addState(state)
		} else if absentBefore >= state.requiredOffset {
			state.status = statusAbsent
		}
		t.states.add(state)
	}
	state.referenceCount++
	return state
}

func (t *idTable) release(state *idState) {
	if state.referenceCount--; state.referenceCount == 0 {
		t.states.remove(state)
		t.free.addObject(state)
	}
}

// evictBefore releases the committed IDs before endOffset, except the last retainedCount of all IDs. endOffset
// must not exceed indexedOffset.
func (t *idTable) evictBefore(endOffset event.Offset, retainedCount int) {
	for t.ordered.getCount() > retainedCount && t.ordered.getOldest().original.Offset < min(endOffset, t.committedOffset) {
		oldest := t.ordered.removeOldest()
		t.firstOffset = oldest.Offset + event.Offset(oldest.EventCount)
	}
}

// isLogCovered reports whether the index and the table together cover the whole log.
func (t *idTable) isLogCovered() bool { return t.indexedOffset >= t.firstOffset }

// freeTrimmedID takes a committed state. It prevents a conflict with a trimmed append, which the sender could neither look up nor compare.
// idTable.ordered has the newest append with the ID, so all earlier ones are trimmed too.
func (s *Sequencer) freeTrimmedID(request *Request, state *idState) {
	if state.referenceCount > 1 || request.HasContentOf(state.original) || s.GetConditionView == nil {
		return
	}
	if view := s.GetConditionView(); view != nil && state.original.Offset < view.StartOffset {
		state.status = statusAbsent
	}
}
