package chain

import (
	"errors"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// SettledCounts holds how far each chain is acknowledged. Without it, a new leader would hold a
// resent append for predecessors that nobody sends again. The zero value is empty.
type SettledCounts struct {
	counts Table[uint64]
}

// UpdatePosition states in position how many appends of its chain are settled.
func (s *SettledCounts) UpdatePosition(position *Position) {
	if !position.IsZero() {
		position.RaiseSettledCount(s.counts.Get(position.ChainID))
	}
}

// RecordOutcome takes the final result of the append at position.
func (s *SettledCounts) RecordOutcome(position Position, err error) {
	if !position.IsZero() && (err == nil || position.SkipsConflict && errors.Is(err, problem.RequestIDConflict)) {
		s.counts.Set(position.ChainID, max(s.counts.Get(position.ChainID), position.Sequence+1))
	}
}
