package quota

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// waitQueue keeps the order of the flows whose turns are too distant for a reservation. The zero value is empty.
type waitQueue struct {
	// ordered also has removed flows, and the sums count them, until compactAt.
	ordered     []*waiter
	byFlowID    map[uint64]*waiter
	totalAmount time.Duration
	compactAt   clock.Instant
}

type waiter struct {
	flowID                  uint64
	amount, precedingAmount time.Duration
	expiresAt               clock.Instant
}

// getPrecedingAmount returns the sum of the turns before that of flowID, which is the last unless it is queued.
func (q *waitQueue) getPrecedingAmount(now clock.Instant, flowID uint64) time.Duration {
	if now >= q.compactAt {
		q.compactAt, q.totalAmount = now.Add(waiterCompactionInterval), 0
		q.ordered = slices.DeleteFunc(q.ordered, func(w *waiter) bool {
			if q.byFlowID[w.flowID] != w {
				return true
			}
			if now >= w.expiresAt {
				q.removeFlow(w.flowID)
				return true
			}
			q.addAmount(w)
			return false
		})
	}
	if found := q.byFlowID[flowID]; found != nil {
		return found.precedingAmount
	}
	return q.totalAmount
}

func (q *waitQueue) addAmount(w *waiter) {
	w.precedingAmount, q.totalAmount = q.totalAmount, min(q.totalAmount+w.amount, maxCost)
}

// keepFlow queues flowID unless it is queued. It loses its position unless it asks again by expiresAt.
func (q *waitQueue) keepFlow(flowID uint64, amount time.Duration, expiresAt clock.Instant) {
	found := q.byFlowID[flowID]
	if found == nil {
		if q.byFlowID == nil {
			q.byFlowID = map[uint64]*waiter{}
		}
		found = &waiter{flowID: flowID, amount: amount}
		q.byFlowID[flowID], q.ordered = found, append(q.ordered, found)
		q.addAmount(found)
	}
	found.amount, found.expiresAt = amount, expiresAt
}

func (q *waitQueue) removeFlow(flowID uint64) { delete(q.byFlowID, flowID) }
