package chain

import (
	"errors"

	"github.com/quorlog/quorlog/internal/problem"
)

// SettledCounts holds how far each chain is acknowledged. Without it, a new leader would hold a
// resent append for predecessors that nobody sends again. The zero value is empty.
type SettledCounts struct {
	counts Table[uint64]
}

// UpdateLink states in link how many appends of its chain are settled.
func (s *SettledCounts) UpdateLink(link *Link) {
	if !link.IsZero() {
		link.RaiseSettledCount(s.counts.Get(link.ChainID))
	}
}

// RecordOutcome takes the final result of the append with link.
func (s *SettledCounts) RecordOutcome(link Link, err error) {
	if !link.IsZero() && (err == nil || link.SkipsConflict && errors.Is(err, problem.RequestIDConflict)) {
		s.counts.Set(link.ChainID, max(s.counts.Get(link.ChainID), link.Sequence+1))
	}
}
