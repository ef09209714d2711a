package quota

import (
	"maps"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// Ledger is the leader's count of all accounts. It is not replicated: a new leader grants each account one more burst.
// The zero value is empty. It is not safe for concurrent use.
type Ledger struct {
	accounts map[Account]*accountState
	sweepAt  clock.Instant
}

// accountState is a generic cell rate algorithm with two classes of flows.
type accountState struct {
	// paidUntil is when the quota will have covered all permits.
	paidUntil clock.Instant
	// urgentPaidUntil is the same for the flows that may not wait, at half of the rate, and never after paidUntil.
	// They thereby keep half of the quota beside any backlog of waiting flows, and those keep the other half.
	urgentPaidUntil clock.Instant
	// turnAmount is the largest recent Demand.First of a waiting flow. A flow with smaller appends gets as much in its turn.
	turnAmount    time.Duration
	turnExpiresAt clock.Instant
	waiters       waitQueue
	// spareFlowIDs has the flows that asked for a spare since the last sweep, and previousFlowCount counts those before it.
	spareFlowIDs      map[uint64]struct{}
	previousFlowCount int
}

// GrantPermit charges demand's account. It permits one append of any size unless the account is in debt.
func (l *Ledger) GrantPermit(now clock.Instant, demand Demand) (permit Permit) {
	a := l.findAccount(now, demand.Account)
	a.chargeAmount(demand, -demand.Refund)
	a.paidUntil, a.urgentPaidUntil = max(a.paidUntil, now), max(min(a.urgentPaidUntil, a.paidUntil), now)
	switch {
	case demand.Queued == 0:
	case demand.MayWait:
		permit = a.reserveTurn(now, demand)
	default:
		permit = a.grantUrgently(now, demand)
	}
	if a.chargeAmount(demand, permit.Amount); demand.Spare > 0 {
		permit.Spare = a.selectSpare(now, demand)
		a.chargeAmount(demand, permit.Spare)
	}
	return permit
}

func (a *accountState) reserveTurn(now clock.Instant, demand Demand) Permit {
	free := burstAmount - a.paidUntil.Sub(now)
	delay := max(-free, 0)
	if a.urgentPaidUntil.Sub(now) > burstAmount/2 {
		delay *= 2 // The other class will take its half meanwhile.
	}
	if demand.First >= a.turnAmount || now >= a.turnExpiresAt {
		a.turnAmount, a.turnExpiresAt = demand.First, now.Add(spareLifetime)
	}
	turn := max((turnDelay-delay)/2, min(a.turnAmount, burstAmount))
	amount := demand.limitAmount(max(free, turn))
	if excess := delay + a.waiters.getPrecedingAmount(now, demand.FlowID) - maxReservationDelay; excess > 0 {
		delay = min(max(excess, minWaiterDelay), maxWaiterDelay)
		a.waiters.keepFlow(demand.FlowID, amount, now.Add(delay+waiterGracePeriod))
		return Permit{Delay: delay}
	}
	a.waiters.removeFlow(demand.FlowID)
	return Permit{Amount: amount, Delay: delay}
}

func (a *accountState) grantUrgently(now clock.Instant, demand Demand) (permit Permit) {
	free := burstAmount - a.urgentPaidUntil.Sub(now)
	if free > 0 {
		permit.Amount = demand.limitAmount(free)
	}
	if permit.Amount < demand.Queued {
		permit.Delay = max(permit.Amount-free, minRefusalDelay)
	}
	return permit
}

func (d *Demand) limitAmount(available time.Duration) time.Duration {
	return min(max(available, d.First), d.Queued)
}

// selectSpare leaves half of the burst, so that unused spares refuse no append of an account near its quota.
func (a *accountState) selectSpare(now clock.Instant, demand Demand) time.Duration {
	a.spareFlowIDs[demand.FlowID] = struct{}{}
	share := maxSpareAmount / time.Duration(max(len(a.spareFlowIDs), a.previousFlowCount))
	return max(min(demand.Spare, share, burstAmount/2-a.paidUntil.Sub(now)), 0)
}

func (a *accountState) chargeAmount(demand Demand, amount time.Duration) {
	if a.paidUntil = a.paidUntil.Add(amount); !demand.MayWait {
		a.urgentPaidUntil = min(a.urgentPaidUntil.Add(2*amount), a.paidUntil)
	}
}

func (l *Ledger) findAccount(now clock.Instant, account Account) *accountState {
	if now >= l.sweepAt {
		l.sweepAt = now.Add(spareLifetime)
		maps.DeleteFunc(l.accounts, func(_ Account, a *accountState) bool {
			a.previousFlowCount = len(a.spareFlowIDs)
			clear(a.spareFlowIDs)
			return a.previousFlowCount == 0 && a.paidUntil <= now
		})
	}
	found := l.accounts[account]
	if found == nil {
		if l.accounts == nil {
			l.accounts = map[Account]*accountState{}
		}
		found = &accountState{spareFlowIDs: map[uint64]struct{}{}}
		l.accounts[account] = found
	}
	return found
}
