package sequencer

import (
	"math/bits"

	"github.com/quorlog/quorlog/internal/base/memory/capacity"
)

// TrimQueues releases the capacity of a past backlog. It changes no decision.
func (s *Sequencer) TrimQueues() {
	s.pending.attempts, s.pending.orderDeadlines = capacity.Trim(s.pending.attempts), capacity.Trim(s.pending.orderDeadlines)
	s.pending.free, s.ids.free = nil, nil
	s.ids.states.trimCapacity()
	s.ids.ordered.trimCapacity()
}

func getPowerOfTwoAbove(count int) int { return 1 << bits.Len(uint(count)) }
