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
	// Position is zero, or has SenderID as its ChainID.
	Position chain.Position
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
}

// flow is the appends of one account that share a queue and a balance in a member.
type flow[Value any] struct {
	flowKey
	id    uint64
	queue []entry[Value]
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
	// gapEnd, unless 0, is 1 more than the sequence of the chain's first append that was refused here and has not returned.
	gapEnd uint64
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

// followsGap reports whether an append must be refused because a predecessor was. The leader would hold it until its deadline.
func (f *flow[Value]) followsGap(position chain.Position) bool {
	if position.Sequence < f.gapEnd-1 && f.gapEnd > 0 {
		return false
	}
	if position.Sequence < f.gapEnd || position.SettledCount >= f.gapEnd {
		f.gapEnd = 0
	}
	return f.gapEnd > 0
}

func (f *flow[Value]) recordGap(position chain.Position) {
	if !position.IsZero() && (f.gapEnd == 0 || position.Sequence < f.gapEnd) {
		f.gapEnd = position.Sequence + 1
	}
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
