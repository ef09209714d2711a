package quota

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// Refund takes an admitted request that has stored nothing, because it was a duplicate or was refused. Advance must follow.
//
// The sender's queued appends use the amount first, so a run of duplicates takes one turn. The rest returns to the leader.
func (g *Gate[Value]) Refund(now clock.Instant, request *Request) {
	f := g.findFlow(now, request)
	amount := f.reclaimCost(request.getCost())
	repaid := min(amount, f.owedAmount)
	kept := min(amount-repaid, f.getShortfall(f.queuedCost))
	f.owedAmount, f.hasKeptRefund = f.owedAmount-repaid, f.hasKeptRefund || kept > 0
	f.addBalance(kept)
	if g.refunds.addAmount(f.flowKey, amount-kept); !f.mayWait() {
		f.resumeAt = min(f.resumeAt, now)
	}
}

// reclaimCost returns the part of the permits that only cost has needed. A permit covers both limits, so other appends may have used the other one.
func (f *flow[Value]) reclaimCost(cost amounts) time.Duration {
	amount := max(cost[0], cost[1])
	for i := range cost {
		f.forfeited[i] += cost[i]
		amount = min(amount, f.forfeited[i]+f.balance[i])
	}
	for i := range cost {
		fromForfeited := min(amount, f.forfeited[i])
		f.forfeited[i], f.balance[i] = f.forfeited[i]-fromForfeited, f.balance[i]-(amount-fromForfeited)
	}
	return amount
}

// refundQueue has one Demand for each account and class of flows. The zero value is empty.
type refundQueue struct {
	demands []Demand
	// indexes has keys whose Refund is 0.
	indexes map[Demand]int
}

// addAmount drops a refund that would leave no room for the other demands of a call.
func (q *refundQueue) addAmount(flow flowKey, amount time.Duration) {
	key := Demand{Account: flow.Account, MayWait: flow.senderID != 0}
	index, exists := q.indexes[key]
	if amount == 0 || !exists && len(q.demands) == maxDemandCount/2 {
		return
	}
	if !exists {
		if q.indexes == nil {
			q.indexes = map[Demand]int{}
		}
		index, q.demands = len(q.demands), append(q.demands, key)
		q.indexes[key] = index
	}
	q.demands[index].Refund = min(q.demands[index].Refund+amount, maxCost)
}
