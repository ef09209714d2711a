package sequencer

import "strings"

// lookupQueue holds the unresolved request IDs that the driver has not taken yet. Chains are
// served round-robin, so a resent backlog delays only its own lookups. The appends without a
// chain have many senders, and together get every second lookup.
type lookupQueue struct {
	unchained []*idState
	// byChainID has no empty value, and chainIDs holds its keys in the order of service.
	byChainID       map[uint64][]*idState
	chainIDs        []uint64
	isUnchainedNext bool
	queuedCount     int
	// inflightCount omits the deferred lookups.
	inflightCount int
}

func (q *lookupQueue) addIfUnresolved(state *idState, chainID uint64) {
	if state.status != statusUnresolved || state.isLookupPending {
		return
	}
	// A lookup may outlast the block that the request ID aliases.
	state.isLookupPending, state.requestID = true, strings.Clone(state.requestID)
	state.referenceCount++
	q.queuedCount++
	if chainID == 0 {
		q.unchained = append(q.unchained, state)
		return
	}
	if q.byChainID == nil {
		q.byChainID = map[uint64][]*idState{}
	}
	queued := q.byChainID[chainID]
	if q.byChainID[chainID] = append(queued, state); len(queued) == 0 {
		q.chainIDs = append(q.chainIDs, chainID)
	}
}

// takeNext requires queuedCount > 0.
func (q *lookupQueue) takeNext() (state *idState, chainID uint64) {
	q.queuedCount--
	if q.isUnchainedNext = !q.isUnchainedNext; len(q.chainIDs) == 0 || q.isUnchainedNext && len(q.unchained) > 0 {
		return takeFirst(&q.unchained), 0
	}
	chainID = takeFirst(&q.chainIDs)
	queued := q.byChainID[chainID]
	state = takeFirst(&queued)
	if len(queued) == 0 {
		delete(q.byChainID, chainID)
	} else {
		q.byChainID[chainID], q.chainIDs = queued, append(q.chainIDs, chainID)
	}
	return state, chainID
}

// getByteCount counts toward Limits.MaxPendingBytes, because queued lookups outlive their
// expired attempts while the index rebuilds or its disk hangs.
func (q *lookupQueue) getByteCount() int { return q.queuedCount * attemptOverheadBytes }

// trimCapacity acts only on an empty queue, whose slices' capacities omit the taken elements.
func (q *lookupQueue) trimCapacity() {
	if q.queuedCount == 0 {
		q.unchained, q.byChainID, q.chainIDs = nil, nil, nil
	}
}

func takeFirst[Element any](queue *[]Element) Element {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
