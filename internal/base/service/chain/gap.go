package chain

import "github.com/quorlog/quorlog/internal/base/problem"

// ErrPredecessorRefused answers an append that a Gap blocks.
var ErrPredecessorRefused = problem.Errorf(problem.PredecessorMissing, "an earlier append of the same producer or upload was refused; send that one again first")

// Gap is the first append of a chain that a member has refused without sending it, until that append returns.
// The leader does not know of the refusal, and would hold the successors until their deadlines. The zero value is empty.
type Gap struct {
	// chainID is 0 if the gap is empty.
	chainID, sequence uint64
}

// RecordRefusal replaces a gap of another chain.
func (g *Gap) RecordRefusal(position Position) {
	if !position.IsZero() && (position.ChainID != g.chainID || position.Sequence < g.sequence) {
		*g = Gap{chainID: position.ChainID, sequence: position.Sequence}
	}
}

// AdmitPosition returns false for a successor of the gap. It closes the gap if its append has returned or is settled.
func (g *Gap) AdmitPosition(position Position) (isAdmitted bool) {
	if position.IsZero() || position.ChainID != g.chainID || position.Sequence < g.sequence {
		return true
	}
	if position.Sequence == g.sequence || position.SettledCount > g.sequence {
		*g = Gap{}
	}
	return g.chainID == 0
}
