package phi

import "time"

// HedgeBudget decides whether a request gets a second copy through another peer. The zero value is a
// full budget. It is not safe for concurrent use.
type HedgeBudget struct {
	// spent is at most maxHedgeBurst.
	spent float64
}

// RecordRequest adds the share of one first copy to the budget.
func (b *HedgeBudget) RecordRequest() { b.spent = max(0, b.spent-hedgeRatio) }

// TryHedge reports whether to hedge a request that has waited for wait at a peer with the given model.
func (b *HedgeBudget) TryHedge(model *Model, wait time.Duration) bool {
	if wait < model.GetTimeout() || b.spent+1 > maxHedgeBurst {
		return false
	}
	b.spent++
	return true
}
