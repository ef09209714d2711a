package forward

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

var (
	errNoQuorum = &problem.Error{Code: problem.NoQuorum,
		Detail: "this member reaches no leader with a majority of the voters; retry later, and run `quorlog status` to see which voters are missing"}
	errNoLeaderByDeadline = &problem.Error{Code: problem.NoQuorum,
		Detail: "no leader served the request before its deadline; retry, and run `quorlog status` if this persists"}
	errCallerGone = &problem.Error{Code: problem.Overloaded,
		Detail: "the client closed its side of the connection while the append was waiting; retry, and keep the connection open until the response"}
	errClosed        = &problem.Error{Code: problem.NoQuorum, Detail: "this member is shutting down; retry through another member"}
	errNoDirectRoute = &problem.Error{Code: problem.NotLeader, Detail: "this voter has no connection to the leader"}
)

// sendCopy cancels a's scheduled retry, and sends a copy if the route and the deadline permit.
// It ends an attempt whose caller has gone.
func (f *Forwarder[Token]) sendCopy(now clock.Instant, a *attempt[Token]) {
	f.pending.setDueTime(a, a.deadline)
	switch {
	case now >= a.deadline || a.entry.IsQueued():
	case !a.isRelayed && a.isCallerGone(now, a.submittedAt.Add(callerCheckDelay)):
		f.abandonAttempt(a, errCallerGone)
	case f.canRelay(a):
		f.sendToRelay(now, a)
	case f.route.isDirect() || f.route.exists() && !a.isForPeer:
		request := f.buildRequest(now, a)
		request.IsIndirect = f.route.isIndirect
		f.effects.Sends = append(f.effects.Sends, Send{Voter: f.route.voter, Request: request})
		f.pingAt = min(f.pingAt, now.Add(f.getBusyPingDelay()))
	}
}

func (f *Forwarder[Token]) buildRequest(now clock.Instant, a *attempt[Token]) Request {
	f.settledCounts.UpdatePosition(&a.operation.ChainPosition)
	a.sentAt = now
	return Request{ID: a.addCopy(), Operation: a.operation, Timeout: a.getCopyTimeout(now)}
}

// ReceiveReply handles a reply from voter.
//
// A refusal becomes the result only if no copy of the attempt can still commit. Otherwise the
// attempt is retried, and ends as problem.OutcomeUnknown at its deadline. This prevents:
//  1. Copy 1 waits in a slow link, and copy 2 takes a new route.
//  2. Copy 2 is refused, and the caller is told that nothing will be stored.
//  3. Copy 1 arrives and commits.
//
// A result's Receipt.Duplicate is false only if this attempt certainly stored the events, so at
// most one attempt ever gets false, and a repeat always gets true. True means that an earlier
// attempt stored them, with one exception that nobody can detect: the reply to an earlier copy of
// this attempt was lost or overtaken, because a leader or a connection failed.
func (f *Forwarder[Token]) ReceiveReply(now clock.Instant, voter string, reply Reply) {
	if a := f.pending.byID[reply.ID.Attempt]; a != nil && a.markAnswered(reply.ID.Number) {
		f.observeProgress(now, a, &reply)
		switch {
		case a.isHedged():
			f.handleHedgeReply(now, a, reply)
		case reply.Problem == nil:
			f.observeLatency(now.Sub(a.sentAt))
			f.handleSuccess(a, reply.Outcome)
		default:
			f.handleProblem(now, a, reply)
		}
	} else {
		f.observeLateReply(now, &reply)
	}
	f.dispatchAppends(now)
	f.recordContact(now, voter)
}

func (f *Forwarder[Token]) handleSuccess(a *attempt[Token], outcome Outcome) {
	f.endOffset = max(f.endOffset, outcome.Receipt.Offset+event.Offset(outcome.Receipt.Count))
	f.observeCommit(outcome.Commit)
	f.finishAttempt(a, outcome)
}

func (f *Forwarder[Token]) handleProblem(now clock.Instant, a *attempt[Token], reply Reply) {
	code := reply.Problem.Code
	// While commits are stalled, no other route or later copy would get a better answer.
	isStallRefusal := a.operation.Kind == KindAppend && f.isCommitStalled()
	isMisrouted := code == problem.NotLeader || code == problem.NoQuorum && !isStallRefusal
	a.hasUnknownReply = a.hasUnknownReply || code == problem.OutcomeUnknown
	if code != problem.NotLeader {
		a.lastProblem = reply.Problem
	}
	switch {
	case code == problem.RequestIDConflict:
		// Different content has committed under this request ID, so no copy ever can.
		f.finishAttempt(a, reply.Outcome)
	case reply.ID.Number != a.copyCount:
		// The latest copy decides.
	case isMisrouted && f.route.isIndirect && (!a.wasRelayed || a.copyCount > 1):
		f.router.excludeIntermediary(f.route.voter)
		f.updateRoute(now, now)
	case isMisrouted || code == problem.OutcomeUnknown || a.mayCommit():
		delay := retryBackoff.GetNthDelay(int(a.copyCount) - 1)
		f.pending.setDueTime(a, min(now.Add(delay), a.deadline))
	default:
		f.finishAttempt(a, reply.Outcome)
	}
}

func (f *Forwarder[Token]) abandonAttempt(a *attempt[Token], refusal *problem.Error) {
	f.finishAttempt(a, Outcome{Problem: a.selectProblem(refusal)})
}

// selectProblem returns refusal, or problem.OutcomeUnknown if a copy may commit.
func (a *attempt[Token]) selectProblem(refusal *problem.Error) *problem.Error {
	if !a.mayCommit() {
		return refusal
	}
	detail := "the append was sent but not acknowledged in time, and may still be stored; retry with the same request ID"
	if a.lastProblem != nil && a.lastProblem.Code != problem.OutcomeUnknown {
		detail += " (one transmission was refused with " + a.lastProblem.Error() + ")"
	}
	return &problem.Error{Code: problem.OutcomeUnknown, Detail: detail}
}

func (f *Forwarder[Token]) finishAttempt(a *attempt[Token], outcome Outcome) {
	f.settledCounts.RecordOutcome(a.operation.ChainPosition, outcome.Err())
	f.pending.remove(a)
	f.effects.Results = append(f.effects.Results, Result[Token]{a.token, outcome})
}
