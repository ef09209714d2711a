package slowleader

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// history is what a voter has seen of the leaders. Every voter keeps one, so the backoff survives a change of leader.
type history struct {
	previous, current termLeader
	// isTransferred is true once the current leader has named a successor.
	isTransferred bool
	// failures is indexed by raft.VoterID.
	failures [raft.MaxVoters]failure
	// attempted is the successor of this voter's last preferred transfer, or raft.NoVoter. The attempt counts as a
	// failure until that voter leads, which restores beforeAttempt.
	attempted     raft.VoterID
	beforeAttempt failure
}

type termLeader struct {
	term event.Term
	id   raft.VoterID
}

// failure applies until expiresAt.
type failure struct {
	expiresAt   clock.Instant
	returnDelay time.Duration
}

func newHistory() history {
	return history{previous: termLeader{id: raft.NoVoter}, current: termLeader{id: raft.NoVoter}, attempted: raft.NoVoter}
}

// findLeader returns raft.NoVoter unless term is one of the last two that had a leader.
func (h *history) findLeader(term event.Term) raft.VoterID {
	for _, leader := range []termLeader{h.current, h.previous} {
		if leader.term == term {
			return leader.id
		}
	}
	return raft.NoVoter
}

// getReturnDelay returns how much longer than minPreferredDuration voter id must be fit.
func (h *history) getReturnDelay(now clock.Instant, id raft.VoterID) time.Duration {
	if now >= h.failures[id].expiresAt {
		return 0
	}
	return h.failures[id].returnDelay
}

func (h *history) recordFailure(now clock.Instant, id raft.VoterID) {
	h.failures[id] = failure{now.Add(failureLifetime), returnBackoff.GetDelay(h.getReturnDelay(now, id))}
}

func (h *history) recordAttempt(now clock.Instant, successor raft.VoterID) {
	h.attempted, h.beforeAttempt = successor, h.failures[successor]
	h.recordFailure(now, successor)
}

// ObserveTransfer records that the current leader has resigned for a successor, which is no failure.
func (p *Policy) ObserveTransfer() { p.history.isTransferred = true }

// ObserveLeader records that voter id leads term. Repeated calls have no effect.
func (p *Policy) ObserveLeader(term event.Term, id raft.VoterID) {
	h := &p.history
	if h.current == (termLeader{term, id}) {
		return
	}
	if id == h.attempted {
		h.failures[id] = h.beforeAttempt
	}
	switch replaced := h.current.id; {
	case replaced == raft.NoVoter || replaced == id || h.isTransferred:
	case p.now < h.failures[replaced].expiresAt:
		h.recordFailure(p.now, replaced)
	default:
		// One failure shows no instability.
		h.failures[replaced] = failure{expiresAt: p.now.Add(failureLifetime)}
	}
	h.previous, h.current, h.isTransferred, h.attempted = h.current, termLeader{term, id}, false, raft.NoVoter
}
