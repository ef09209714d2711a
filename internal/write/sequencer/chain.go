package sequencer

import (
	"container/heap"
	"math"
	"slices"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

const noRefusal = math.MaxUint64

var errChainIncomplete = problem.Errorf(problem.PredecessorMissing, "an earlier append of the same producer or upload is not in the log; send that one again first")

// chainState is what this term knows about one chain.
type chainState struct {
	// settledCount is the sequence of the first append that may be missing from the log,
	// uncommitted batches included.
	settledCount uint64
	// refusedSequence is that of an append that was refused and not sent again, or noRefusal.
	refusedSequence uint64
	// held holds the attempts with a sequence above settledCount.
	held sequenceHeap
	// attemptCount counts the attempts that refer to this state.
	attemptCount int
}

// isInUse keeps the state in Sequencer.chains. Its attempts would otherwise settle a state that no successor finds.
func (c *chainState) isInUse() bool { return c.attemptCount > 0 }

// getChain returns the state of position's chain, updated with position.SettledCount.
func (s *Sequencer) getChain(position chain.Position) *chainState {
	state := s.chains.Get(position.ChainID)
	if state == nil {
		state = &chainState{refusedSequence: noRefusal}
		s.chains.Set(position.ChainID, state)
	}
	s.advanceChain(state, position.SettledCount)
	return state
}

func (s *Sequencer) joinChain(admitted *attempt) {
	admitted.chain = s.getChain(admitted.ChainPosition)
	admitted.chain.attemptCount++
	if admitted.chain.refusedSequence == admitted.ChainPosition.Sequence {
		admitted.chain.refusedSequence = noRefusal
	}
}

func (s *Sequencer) advanceChain(state *chainState, settledCount uint64) {
	state.settledCount = max(state.settledCount, settledCount)
	if state.refusedSequence < state.settledCount {
		state.refusedSequence = noRefusal
	}
	for len(state.held) > 0 && state.held[0].ChainPosition.Sequence <= state.settledCount {
		s.unlinkAttempt(state.held[0]).addTo(&s.released)
	}
}

// RefuseSuccessors reports that the append at position was refused. Until it is sent again, the
// later appends of its chain are refused at once, and not at their deadlines.
func (s *Sequencer) RefuseSuccessors(position chain.Position) {
	if position.IsZero() {
		return
	}
	if state := s.getChain(position); state.settledCount <= position.Sequence && position.Sequence < state.refusedSequence {
		state.refusedSequence = position.Sequence
		for len(state.held) > 0 {
			s.unlinkAttempt(state.held[0]).addTo(&s.released)
		}
	}
}

// routeReleasedAttempts puts new appends at the front of ready. At the back, a chain would
// advance by one append for each pass through a long queue.
func (s *Sequencer) routeReleasedAttempts() {
	for s.released.GetFirst() != nil {
		current := s.unlinkAttempt(s.released.GetFirst())
		if current.isAheadOfChain() {
			s.holdInChain(current)
		} else if s.routeAttempt(current); current.link.GetList() == &s.ready {
			s.markReady(s.unlinkAttempt(current), true)
		}
	}
}

func (a *attempt) isAheadOfChain() bool {
	return a.chain != nil && a.ChainPosition.Sequence > a.chain.settledCount
}

func (s *Sequencer) holdInChain(current *attempt) {
	if current.ChainPosition.Sequence > current.chain.refusedSequence {
		s.refuseAttempt(current, errChainIncomplete)
		return
	}
	heap.Push(&current.chain.held, current)
	s.markHeld(current)
}

// settleAttempt ends the attempt's part in its chain.
func (s *Sequencer) settleAttempt(current *attempt) {
	s.advanceChain(current.chain, current.ChainPosition.Sequence+1)
	current.chain.attemptCount--
	current.chain = nil
}

// settleDuplicate takes an attempt of a chain whose request ID is already in the log. It returns
// true if it has queued or refused the attempt.
//
// The reply waits until the chain's earlier appends have committed. This prevents:
//  1. A is ordered, and its successor B is acknowledged as a duplicate.
//  2. A new leader lacks A.
//  3. C states that its chain is settled through B, and is stored before A.
func (s *Sequencer) settleDuplicate(current *attempt) (isRouted bool) {
	if current.isAheadOfChain() {
		s.holdInChain(current)
		return true
	}
	if !current.ChainPosition.SkipsConflict && !current.HasContentOf(current.state.original) {
		if current.state.status == statusCommitted {
			s.RefuseSuccessors(current.ChainPosition)
		}
		return false
	}
	s.settleAttempt(current)
	if current.requiredCommitIndex = s.lastIndex; len(s.batchAppends) > 0 {
		current.requiredCommitIndex++
	}
	if current.ChainPosition.SettledCount == current.ChainPosition.Sequence || current.requiredCommitIndex <= s.commitIndex {
		return false
	}
	current.addTo(&s.awaitingCommit)
	return true
}

// sequenceHeap implements heap.Interface.
type sequenceHeap []*attempt

func (h sequenceHeap) Len() int { return len(h) }

func (h sequenceHeap) Less(i, j int) bool {
	return h[i].ChainPosition.Sequence < h[j].ChainPosition.Sequence
}

func (h sequenceHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *sequenceHeap) Push(value any) {
	added := value.(*attempt)
	added.heapIndex, added.isHeldInChain = len(*h), true
	*h = append(*h, added)
}

func (h *sequenceHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	*h, removed.isHeldInChain = slices.Delete(*h, lastIndex, lastIndex+1), false
	if lastIndex == 0 {
		*h = nil // Sequencer.chains retains a finished chain, and TrimQueues does not visit it.
	}
	return removed
}
