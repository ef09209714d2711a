package swim

// localHealth is Lifeguard's estimate of whether this node, rather than its peers, is at fault.
// A probe that no relay answers and a refuted suspicion report raise the penalty; a successful probe
// lowers it.
type localHealth struct {
	penalty int
}

func (h *localHealth) raisePenalty() { h.penalty = min(h.penalty+1, maxHealthPenalty) }

func (h *localHealth) lowerPenalty() { h.penalty = max(h.penalty-1, 0) }

func (h *localHealth) scaleTimeout(rounds int) int { return rounds * (1 + h.penalty) }
