package quota

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

var (
	errNoPermit  = problem.Errorf(problem.NoQuorum, "no leader checked the token's quota before the append's deadline; retry, and run `quorlog status` if this persists")
	errQueueFull = problem.Errorf(problem.Overloaded, "too many appends in this member are waiting for their tokens' quotas; retry later")
)

// Result ends the wait of a queued append, which may be sent if Err is nil.
type Result[Value any] struct {
	Value Value
	Err   error
}

// Gate holds a member's appends until permits cover them. The appends of a flow keep their order. It is not safe for concurrent use.
type Gate[Value any] struct {
	maxHeldBytes int
	random       *rand.Rand
	flows        map[flowKey]*flow[Value]
	// active has the flows that need a demand, and asking those whose demands are unanswered.
	active, asking  []*flow[Value]
	heldBytes       int
	heldBytesByName map[string]int
	sweepAt         clock.Instant
	results         []Result[Value]
	refunds         refundQueue
	// sentRefundCount counts the unanswered demands that precede those of asking.
	sentRefundCount int
}

// NewGate returns a Gate whose queued requests have at most maxHeldBytes, or are only one.
func NewGate[Value any](maxHeldBytes int, seed uint64) *Gate[Value] {
	return &Gate[Value]{maxHeldBytes: maxHeldBytes, random: rand.New(rand.NewPCG(seed, 0)), flows: map[flowKey]*flow[Value]{}, heldBytesByName: map[string]int{}}
}

// Decide admits request from its flow's balance, or refuses it. Otherwise the caller must pass it to Enqueue.
// Without mayOvertake it admits nothing, which suits a caller that is still delivering results.
func (g *Gate[Value]) Decide(now clock.Instant, request *Request, mayOvertake bool) (isAdmitted bool, refusal error) {
	f, cost := g.findFlow(now, request), request.getCost()
	switch {
	case !f.gap.AdmitPosition(request.Position):
		return false, f.describeRefusal(now, chain.ErrPredecessorRefused)
	case mayOvertake && len(f.queue) == 0 && f.spendBalance(cost):
		g.activateFlow(f)
		return true, nil
	case !f.mayWait() && f.isThrottled && now < f.resumeAt:
		return false, f.describeRefusal(now, nil)
	// A name takes at most as much memory as remains free, so that it cannot lock out another.
	case request.HeldBytes > 0 && g.heldBytes > 0 && g.heldBytes+g.heldBytesByName[f.Name]+request.HeldBytes > g.maxHeldBytes:
		f.gap.RecordRefusal(request.Position)
		return false, f.describeRefusal(now, errQueueFull)
	}
	return false, nil
}

// Enqueue takes a request that Decide has neither admitted nor refused. A later Advance returns value.
func (g *Gate[Value]) Enqueue(now clock.Instant, request *Request, value Value) {
	f, expiresAt := g.findFlow(now, request), request.Deadline.Add(-min(request.Deadline.Sub(now)/4, maxDeadlineMargin))
	cost := request.getCost()
	f.queue = append(f.queue, entry[Value]{value: value, cost: cost, heldBytes: request.HeldBytes, position: request.Position, expiresAt: expiresAt, checkToken: request.CheckToken})
	f.queuedCost = amounts{f.queuedCost[0] + cost[0], f.queuedCost[1] + cost[1]}
	f.firstExpiresAt = min(f.firstExpiresAt, expiresAt)
	g.addHeldBytes(f, request.HeldBytes)
	g.activateFlow(f)
}

// HasWork reports whether Advance may have a result or a demand, now or later.
func (g *Gate[Value]) HasWork() bool { return len(g.active) > 0 || len(g.refunds.demands) > 0 }

// Advance returns the results that are due, and when to call it again at the latest. After demands, it returns no others until ApplyPermits or ApplyFailure.
func (g *Gate[Value]) Advance(now clock.Instant) (results []Result[Value], demands []Demand, wakeAt clock.Instant) {
	mayAsk, wakeAt := len(g.asking) == 0 && g.sentRefundCount == 0, clock.Never
	if mayAsk {
		demands, g.sentRefundCount, g.refunds = g.refunds.demands, len(g.refunds.demands), refundQueue{}
	}
	g.active = slices.DeleteFunc(g.active, func(f *flow[Value]) bool {
		g.releaseEntries(now, f)
		if f.isActive = f.needsDemand(); !f.isActive {
			f.hasKeptRefund, f.owedAmount = false, 0
			return true
		}
		if wakeAt = min(wakeAt, f.firstExpiresAt); now < f.resumeAt {
			wakeAt = min(wakeAt, f.resumeAt)
		} else if mayAsk && len(demands) < maxDemandCount {
			demands, g.asking = append(demands, f.takeDemand()), append(g.asking, f)
		}
		return false
	})
	results, g.results = g.results, nil
	return results, demands, wakeAt
}

// ApplyPermits takes one permit for each of the last demands. Advance must follow.
func (g *Gate[Value]) ApplyPermits(now clock.Instant, permits []Permit) {
	for i, f := range g.asking {
		permit := permits[g.sentRefundCount+i]
		f.isAsking, f.isThrottled, f.resumeAt, f.refillLevel = false, permit.Delay > 0, now.Add(permit.Delay), permit.Spare/2
		f.balanceExpiresAt = f.resumeAt.Add(spareLifetime)
		if f.hasKeptRefund {
			f.owedAmount = min(f.owedAmount+permit.Amount, max(burstAmount, permit.Amount))
		}
		if f.addBalance(permit.Spare); f.mayWait() {
			f.reservedAmount = permit.Amount
			continue
		}
		f.addBalance(permit.Amount)
		if g.releaseEntries(now, f); f.isThrottled {
			g.refuseEntries(f, f.describeRefusal(now, nil), clock.Never)
		}
	}
	g.asking, g.sentRefundCount = nil, 0
}

// ApplyFailure takes the error of the last demands. Their appends are refused, unless the leader is only overloaded. Advance must follow.
func (g *Gate[Value]) ApplyFailure(now clock.Instant, cause error) {
	// The appends were never sent, whatever has become of the demands.
	refusal := &problem.Error{Code: problem.NoQuorum, Detail: problem.Convert(cause, problem.NoQuorum).Detail}
	for _, f := range g.asking {
		if f.isAsking, f.isThrottled = false, false; errors.Is(cause, problem.Overloaded) {
			f.resumeAt = now.Add(failureDelay)
		} else {
			g.refuseEntries(f, refusal, clock.Never)
		}
	}
	g.asking, g.sentRefundCount = nil, 0
}

// RefuseAll ends every wait with refusal. Advance must follow.
func (g *Gate[Value]) RefuseAll(refusal error) {
	for _, f := range g.active {
		g.refuseEntries(f, refusal, clock.Never)
	}
}

func (g *Gate[Value]) releaseEntries(now clock.Instant, f *flow[Value]) {
	if now >= f.firstExpiresAt {
		g.refuseEntries(f, f.describeRefusal(now, errNoPermit), now)
	}
	if now >= f.resumeAt {
		f.addBalance(f.reservedAmount)
		f.reservedAmount = 0
	}
	for len(f.queue) > 0 && f.getShortfall(f.queue[0].cost) == 0 {
		first := f.queue[0]
		f.queue[0], f.queue = entry[Value]{}, f.queue[1:]
		var err error
		if first.checkToken != nil {
			err = first.checkToken()
		}
		if g.finishEntry(f, &first, err); err == nil {
			f.spendBalance(first.cost)
		} else if !first.position.IsZero() {
			f.gap.RecordRefusal(first.position)
			g.refuseEntries(f, chain.ErrPredecessorRefused, clock.Never)
		}
	}
}

// refuseEntries refuses the entries that expire by expiresAt, and their successors in a chain.
func (g *Gate[Value]) refuseEntries(f *flow[Value], refusal error, expiresAt clock.Instant) {
	isChainBroken := false
	f.firstExpiresAt = clock.Never
	f.queue = slices.DeleteFunc(f.queue, func(e entry[Value]) bool {
		if e.expiresAt > expiresAt && !isChainBroken {
			f.firstExpiresAt = min(f.firstExpiresAt, e.expiresAt)
			return false
		}
		isChainBroken = !e.position.IsZero()
		f.gap.RecordRefusal(e.position)
		g.finishEntry(f, &e, refusal)
		return true
	})
}

func (g *Gate[Value]) finishEntry(f *flow[Value], e *entry[Value], err error) {
	g.addHeldBytes(f, -e.heldBytes)
	f.queuedCost = amounts{f.queuedCost[0] - e.cost[0], f.queuedCost[1] - e.cost[1]}
	g.results = append(g.results, Result[Value]{Value: e.value, Err: err})
}

func (g *Gate[Value]) addHeldBytes(f *flow[Value], byteCount int) {
	g.heldBytes += byteCount
	if g.heldBytesByName[f.Name] += byteCount; g.heldBytesByName[f.Name] == 0 {
		delete(g.heldBytesByName, f.Name)
	}
}

func (g *Gate[Value]) activateFlow(f *flow[Value]) {
	if !f.isActive && f.needsDemand() {
		f.isActive, g.active = true, append(g.active, f)
	}
}

func (g *Gate[Value]) findFlow(now clock.Instant, request *Request) *flow[Value] {
	retireIfExpired := func(_ flowKey, f *flow[Value]) bool {
		isExpired := !f.isActive && !f.isAsking && now >= f.balanceExpiresAt
		// Senders that leave before their turns would otherwise use up the quota. An older turn has no part in the present debt.
		if isExpired && now < f.balanceExpiresAt.Add(spareLifetime) {
			g.refunds.addAmount(f.flowKey, f.reservedAmount)
		}
		return isExpired
	}
	if now >= g.sweepAt {
		g.sweepAt = now.Add(spareLifetime)
		maps.DeleteFunc(g.flows, retireIfExpired)
	}
	key := flowKey{Account: request.Account, senderID: request.SenderID}
	found := g.flows[key]
	if found == nil || retireIfExpired(key, found) {
		found = &flow[Value]{flowKey: key, id: g.random.Uint64(), firstExpiresAt: clock.Never, balanceExpiresAt: now.Add(spareLifetime)}
		g.flows[key] = found
	}
	return found
}
