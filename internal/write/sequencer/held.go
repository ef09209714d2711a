package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// markHeld defers an attempt: it leaves its block and its sender's credit, and moves from
// Limits.MaxPendingBytes to Limits.MaxHeldBytes until unlinkAttempt.
func (s *Sequencer) markHeld(current *attempt) {
	if current.isHeld {
		return
	}
	current.isHeld = true
	s.heldBytes += current.byteCount
	s.heldCount++
	current.detachRequest()
	if current.Cost > 0 {
		s.replies = append(s.replies, Reply{Address: current.Address, IsDeferred: true})
		current.Cost = 0
	}
}

// detachRequest ends every reference of the attempt to the memory of its block.
func (a *attempt) detachRequest() {
	if a.isDetached {
		return
	}
	a.Request, a.isDetached = new(*a.Request), true
	a.Append.Detach()
	a.state.requestID = a.Append.RequestID
	if a.predecessor != nil {
		a.predecessor.requestID = a.Append.After
	}
}

// getHoldingCost returns the product of the attempt's size and its age.
func (a *attempt) getHoldingCost(now clock.Instant) float64 {
	return float64(a.byteCount) * float64(now.Sub(a.arrivalTime)+time.Millisecond)
}

// evictHeldAttempts enforces Limits.MaxHeldBytes against the senders with the highest holding cost.
// Refusing the latest arrival instead would let one sender with a missing predecessor fail every
// pipeline that waits for a millisecond. A sender is a chain; appends without one count as one sender.
func (s *Sequencer) evictHeldAttempts(now clock.Instant) {
	if s.heldBytes <= s.limits.MaxHeldBytes || s.heldCount == 1 {
		return
	}
	held := s.pending.selectAttempts(func(current *attempt) bool { return current.isHeld })
	sortByEvictionOrder(now, held)
	evictedCount, targetBytes := 0, s.limits.MaxHeldBytes-s.limits.MaxHeldBytes/evictionShareDivisor
	for byteCount := s.heldBytes; byteCount > targetBytes && evictedCount < len(held)-1; evictedCount++ {
		byteCount -= held[evictedCount].byteCount
	}
	for _, current := range slices.Backward(held[:evictedCount]) {
		if current.isWaitingForPredecessor() && current.predecessor.status == statusAbsent && current.predecessor.attemptCount == 0 {
			s.refuseAttempt(current, newPredecessorMissingError(current))
		} else {
			s.refuseAttempt(current, errHeldBytesExceeded)
		}
	}
	s.routeReleasedAttempts()
}

// sortByEvictionOrder puts the end of a chain before its start, which can then still advance.
func sortByEvictionOrder(now clock.Instant, held []*attempt) {
	type candidate struct {
		*attempt
		senderCost, cost float64
	}
	senderCosts := map[uint64]float64{}
	for _, current := range held {
		senderCosts[current.ChainPosition.ChainID] += current.getHoldingCost(now)
	}
	candidates := make([]candidate, len(held))
	for i, current := range held {
		candidates[i] = candidate{current, senderCosts[current.ChainPosition.ChainID], current.getHoldingCost(now)}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.senderCost, a.senderCost), cmp.Compare(b.ChainPosition.ChainID, a.ChainPosition.ChainID),
			cmp.Compare(b.ChainPosition.Sequence, a.ChainPosition.Sequence), cmp.Compare(b.cost, a.cost), cmp.Compare(b.arrivalNumber, a.arrivalNumber))
	})
	for i := range candidates {
		held[i] = candidates[i].attempt
	}
}
