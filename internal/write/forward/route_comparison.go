package forward

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// routeComparison finds a relay that answers pings, but has a slow path to the leader:
//  1. A pong arrives while a relayed append is overdue, so this member pings the leader.
//  2. If the leader answers in time, the append is hedged with a direct copy.
//  3. If that copy is acknowledged in time, and clearly before the relay's, the relay is bypassed.
//
// A paused or late leader fails step 2, and slow commits fail step 3.
type routeComparison struct {
	// pingedAt is when the leader was pinged, or clock.Never unless that answer is due.
	pingedAt    clock.Instant
	nextStartAt clock.Instant
	// bypassAt is clock.Never, or when the relay is bypassed if it has not answered attemptID.
	bypassAt  clock.Instant
	attemptID uint64
}

func (f *Forwarder[Token]) startRouteComparison(now clock.Instant) {
	comparison := &f.relay.comparison
	if f.route.isDirect() && comparison.pingedAt == clock.Never && now >= comparison.nextStartAt && f.findOverdueAppend(now) != nil {
		comparison.pingedAt = now
		f.effects.Pings = append(f.effects.Pings, f.route.voter)
	}
}

// hedgeOverdueAppend follows each announcement on the route.
func (f *Forwarder[Token]) hedgeOverdueAppend(now clock.Instant) {
	comparison, pingedAt := &f.relay.comparison, f.relay.comparison.pingedAt
	if pingedAt == clock.Never {
		return
	}
	comparison.pingedAt, comparison.nextStartAt = clock.Never, now.Add(comparisonInterval)
	isTimely := pingedAt >= f.routeStart && now.Sub(pingedAt) < f.relay.latency.GetTimeout()
	switch a := f.findOverdueAppend(now); {
	case isTimely && a == nil:
	case isTimely && f.hedgeBudget.TryHedge(&f.relay.latency, now.Sub(a.sentAt)):
		f.relayStatistics.HedgeCount++
		f.sendCopy(now, a)
	default:
		comparison.nextStartAt = now.Add(slowLeaderInterval)
	}
}

// findOverdueAppend returns only the oldest attempt without a hedge, so that hedges keep their order.
func (f *Forwarder[Token]) findOverdueAppend(now clock.Instant) *attempt[Token] {
	if a := f.pending.findOldestUnhedged(); a != nil && now.Sub(a.sentAt) >= f.relay.latency.GetTimeout() {
		return a
	}
	return nil
}

// handleHedgeReply ends the attempt only if the hedge stored the events or met a conflict. After a
// duplicate, the relay's reply tells whether this attempt stored them.
func (f *Forwarder[Token]) handleHedgeReply(now clock.Instant, a *attempt[Token], reply Reply) {
	isTimely := now.Sub(a.sentAt) < f.relay.latency.GetTimeout()
	switch comparison := &f.relay.comparison; {
	case reply.Problem != nil && reply.Problem.Code == problem.RequestIDConflict:
		f.finishAttempt(a, reply.Outcome)
	case reply.Problem != nil:
		a.hasUnknownReply = a.hasUnknownReply || reply.Problem.Code == problem.OutcomeUnknown
	case !reply.Receipt.Duplicate:
		if f.handleSuccess(a, reply.Outcome); isTimely {
			f.bypassRelay(now)
		}
	default:
		if a.hasUnknownReply = true; isTimely && comparison.bypassAt == clock.Never {
			comparison.bypassAt, comparison.attemptID = now.Add(f.relay.roundTrip.GetTimeout()), a.id
		}
	}
	f.closeDrainedRelay()
}

func (f *Forwarder[Token]) tickRouteComparison(now clock.Instant) {
	comparison, dueAt := &f.relay.comparison, f.relay.comparison.bypassAt
	if now < dueAt {
		return
	}
	comparison.bypassAt = clock.Never
	if a := f.pending.byID[comparison.attemptID]; a != nil && a.isRelayed && clock.MeasurePause(now, dueAt) == 0 {
		f.bypassRelay(now)
	}
}
