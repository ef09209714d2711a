package sequencer

import (
	"strings"

	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// lookupQueue holds the unresolved request IDs that the driver has not taken yet. Chains are
// served round-robin, so a resent backlog delays only its own lookups. The appends without a
// chain have many senders, and together get every second lookup.
type lookupQueue struct {
	chained, unchained chain.FairQueue[*idState]
	isUnchainedNext    bool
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
	if chainID == 0 {
		q.unchained.Add(0, state)
	} else {
		q.chained.Add(chainID, state)
	}
}

func (q *lookupQueue) getCount() int { return q.chained.GetCount() + q.unchained.GetCount() }

// takeNext requires getCount() > 0.
func (q *lookupQueue) takeNext() (state *idState, chainID uint64) {
	queue := &q.chained
	q.isUnchainedNext = !q.isUnchainedNext
	if q.chained.GetCount() == 0 || q.isUnchainedNext && q.unchained.GetCount() > 0 {
		queue = &q.unchained
	}
	queue.TakeTurn(func(takenChainID uint64, taken *idState) bool {
		state, chainID = taken, takenChainID
		return false
	})
	return state, chainID
}

// getByteCount counts toward Limits.MaxPendingBytes, because queued lookups outlive their
// expired attempts while the index rebuilds or its disk hangs.
func (q *lookupQueue) getByteCount() int { return q.getCount() * attemptOverheadBytes }
