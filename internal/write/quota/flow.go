package quota

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// Request describes an append, or several that start together.
type Request struct {
	Account
	// SenderID identifies a client that waits for its turn. All appends with 0 share one flow, and their excess is refused.
	SenderID              uint64
	EventCount, ByteCount int
	// HeldBytes is the memory that the request takes while it is queued.
	HeldBytes int
	Deadline  clock.Instant
	// Position is zero if SenderID is. A sender has one chain at a time.
	Position chain.Position
	// CheckToken, unless nil, refuses the request if it fails at the end of a wait.
	CheckToken func() error
}

// amounts has one element for each limit of a quota.
type amounts [2]time.Duration

func (r *Request) getCost() amounts {
	convertCount := func(count int, rate uint64) time.Duration {
		if rate == 0 {
			return 0
		}
		return time.Duration(min(math.Ceil(float64(count)*float64(time.Second)/float64(rate)), float64(maxCost)))
	}
	return amounts{convertCount(r.EventCount, r.MaxRate), convertCount(r.ByteCount, r.MaxBytesRate)}
}

type flowKey struct {
	Account
	senderID uint64
}

type entry[Value any] struct {
	value     Value
	cost      amounts
	heldBytes int
	position  chain.Position
	expiresAt clock.Instant
	// checkToken may be nil.
	checkToken func() error
}

// flow is the appends of one account that share a queue and a balance in a member.
type flow[Value any] struct {
	flowKey
	id    uint64
	queue []entry[Value]
	// queuedCost is the sum of the costs in queue.
	queuedCost amounts
	// firstExpiresAt is at most the expiresAt of each entry.
	firstExpiresAt clock.Instant
	// balance grows by each permit for both limits, and is lost at balanceExpiresAt unless appends are queued.
	balance          amounts
	balanceExpiresAt clock.Instant
	// reservedAmount joins the balance at resumeAt, before which the flow makes no demand.
	reservedAmount time.Duration
	resumeAt       clock.Instant
	// usedAmount counts from the last demand. A balance below refillLevel causes the next one.
	usedAmount, refillLevel time.Duration
	// isThrottled is true if the last permit had a delay.
	isActive, isAsking, isThrottled bool
	gap                             chain.Gap
	// forfeited is what the balance has recently lost to maxBalanceDifference. A refund needs it.
	forfeited amounts
	// hasKeptRefund is true once the queue has used a refund. owedAmount then counts further permits, for which later
	// refunds go to the leader. A long run of duplicates would otherwise save all its turns for one burst.
	hasKeptRefund bool
	owedAmount    time.Duration
	// refusalDetail is empty until the first refusal.
	refusalDetail string
}

func (f *flow[Value]) mayWait() bool { return f.senderID != 0 }

func (f *flow[Value]) getShortfall(cost amounts) time.Duration {
	return max(cost[0]-f.balance[0], cost[1]-f.balance[1], 0)
}

// spendBalance reports whether the balance has covered cost.
func (f *flow[Value]) spendBalance(cost amounts) bool {
	if f.getShortfall(cost) > 0 {
		return false
	}
	events, bytes := f.balance[0]-cost[0], f.balance[1]-cost[1]
	f.balance = amounts{min(events, bytes+maxBalanceDifference), min(bytes, events+maxBalanceDifference)}
	for i, unlimited := range (amounts{events, bytes}) {
		f.forfeited[i] = max(f.forfeited[i], min(f.forfeited[i], spareLifetime)+unlimited-f.balance[i])
	}
	f.usedAmount = min(f.usedAmount+max(cost[0], cost[1]), maxSpareAmount)
	return true
}

func (f *flow[Value]) addBalance(amount time.Duration) {
	f.balance = amounts{f.balance[0] + amount, f.balance[1] + amount}
}

func (f *flow[Value]) needsDemand() bool {
	return len(f.queue) > 0 || min(f.balance[0], f.balance[1]) < f.refillLevel
}

func (f *flow[Value]) takeDemand() Demand {
	demand := Demand{Account: f.Account, FlowID: f.id, MayWait: f.mayWait(), Spare: spareGrowth * f.usedAmount}
	var total amounts
	// No permit covers much more than a burst, so the rest of a backlog is not examined.
	for i := 0; i < len(f.queue) && demand.Queued <= 2*burstAmount; i++ {
		total = amounts{total[0] + f.queue[i].cost[0], total[1] + f.queue[i].cost[1]}
		if demand.Queued = f.getShortfall(total); i == 0 {
			demand.First = demand.Queued
		}
	}
	f.isAsking, f.usedAmount, f.refillLevel = true, 0, 0
	return demand
}

// describeRefusal returns unthrottled unless the leader has delayed the flow.
func (f *flow[Value]) describeRefusal(now clock.Instant, unthrottled error) error {
	if !f.isThrottled {
		return unthrottled
	}
	if f.refusalDetail == "" {
		var limits []string
		if f.MaxRate > 0 {
			limits = append(limits, fmt.Sprintf("%d events", f.MaxRate))
		}
		if f.MaxBytesRate > 0 {
			limits = append(limits, fmt.Sprintf("%d bytes", f.MaxBytesRate))
		}
		f.refusalDetail = fmt.Sprintf("the token %q has used its quota of %s a second; retry later with the same request ID", f.Name, strings.Join(limits, " or "))
	}
	return &problem.Error{Code: problem.QuotaExceeded, Detail: f.refusalDetail, RetryDelay: max(f.resumeAt.Sub(now), time.Millisecond)}
}
