package sequencer

import (
	"math/bits"

	"github.com/quorlog/quorlog/internal/capacity"
)

// TrimQueues releases the capacity of a past backlog. It changes no decision.
func (s *Sequencer) TrimQueues() {
	s.pending.attempts = capacity.Trim(s.pending.attempts)
	s.ids.states.trimCapacity()
	s.ids.committed.trimCapacity()
	if len(s.lookups.queued) == 0 {
		s.lookups.queued = nil // Its capacity omits the taken elements, which are in the same array.
	}
}

func getPowerOfTwoAbove(count int) int { return 1 << bits.Len(uint(count)) }
