package forward

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/block"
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

// resendAttempt cancels a's scheduled retry, and sends a copy as soon as the route and the window permit.
func (f *Forwarder[Token]) resendAttempt(now clock.Instant, a *attempt[Token]) {
	a.isRetryScheduled = false
	f.pending.setDueTime(a, a.getCheckTime(now))
	switch {
	case a.kind != KindAppend:
		f.sendQuery(now, a)
	case a.isForPeer:
		f.peers.addUnsent(a)
	default:
		f.queue.Requeue(&a.queueEntry)
	}
}

// copyReply is what a run states of one copy of an append.
type copyReply struct {
	run     *block.Run
	receipt event.Receipt
	number  uint32
	// isPassedOn is true if the append's gateway has been given the run.
	isRelayed, isPassedOn bool
}

// applyOutcome takes the deferral or the only outcome of a copy.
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
func (f *Forwarder[Token]) applyOutcome(now clock.Instant, a *attempt[Token], reply copyReply) {
	// A copy that is due already replaces the last one that was sent.
	isLatest, failure := reply.number == a.copyCount && !a.queueEntry.IsQueued() && !a.isAwaitingBlock, reply.run.Problem
	if reply.run.Outcome == block.Deferred {
		if a.isForPeer {
			f.addPeerRun(now, a, block.Run{FirstID: a.peerID, Count: 1, Outcome: block.Deferred})
		} else if isLatest {
			f.queue.Park(&a.queueEntry)
		}
		return
	}
	a.unansweredCount--
	if reply.isPassedOn {
		a.peer = nil
	}
	switch {
	case failure == nil:
		if !reply.isRelayed {
			f.observeReceipt(reply.receipt)
		}
		f.finishAttempt(now, a, Outcome{Receipt: reply.receipt})
	case failure.IsPermanent():
		// Different content has committed under this request ID, or a commit has defeated a condition, so no copy ever can.
		f.finishAttempt(now, a, Outcome{Problem: failure})
	default:
		a.hasUnknownReply = a.hasUnknownReply || failure.Code == problem.OutcomeUnknown
		if failure.Code != problem.NotLeader {
			a.lastProblem = failure
		}
		if isLatest {
			f.pending.setRelayed(a, false)
			f.queue.Park(&a.queueEntry)
			f.handleProblem(now, a, failure, reply.isRelayed)
		}
	}
}

func (f *Forwarder[Token]) observeReceipt(receipt event.Receipt) {
	f.endOffset = max(f.endOffset, receipt.Offset+event.Offset(receipt.Count))
}

// handleProblem takes the failure of the latest copy, which decides.
func (f *Forwarder[Token]) handleProblem(now clock.Instant, a *attempt[Token], failure *problem.Error, isFromRelay bool) {
	code := failure.Code
	// While commits are stalled, no other route or later copy would get a better answer.
	isStallRefusal := a.kind == KindAppend && f.isCommitStalled()
	isMisrouted := code == problem.NotLeader || code == problem.NoQuorum && !isStallRefusal
	switch {
	case isMisrouted && f.route.isIndirect && !isFromRelay && !a.isForPeer:
		f.router.excludeIntermediary(f.route.voter)
		f.updateRoute(now, now)
	case isMisrouted || code == problem.OutcomeUnknown || a.mayCommit() || f.lacksCapacity(a, code) || code == problem.NoQuorum && a.waitsForQuorum():
		a.isRetryScheduled = true
		f.pending.setDueTime(a, min(now.Add(retryBackoff.GetNthDelay(int(a.copyCount)-1)), a.deadline))
	default:
		f.finishAttempt(now, a, Outcome{Problem: failure})
	}
}

// lacksCapacity reports whether a WaitsForCapacity, and was refused for an overload. That may have hit a
// predecessor in its chain, which is then resent too.
func (f *Forwarder[Token]) lacksCapacity(a *attempt[Token], code problem.Code) bool {
	if !a.entry.Append.WaitsForCapacity || code != problem.PredecessorMissing {
		return a.entry.Append.WaitsForCapacity && code == problem.Overloaded
	}
	position := a.entry.ChainPosition
	gap, hasGap := f.getChainGap(a)
	return position.Sequence > position.SettledCount && (!hasGap || gap.sequence >= position.Sequence)
}

func (f *Forwarder[Token]) abandonAttempt(now clock.Instant, a *attempt[Token], refusal *problem.Error) {
	f.finishAttempt(now, a, Outcome{Problem: a.selectProblem(refusal)})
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

func (f *Forwarder[Token]) finishAttempt(now clock.Instant, a *attempt[Token], outcome Outcome) {
	if !a.entry.ChainPosition.IsZero() {
		f.settledCounts.RecordOutcome(a.entry.ChainPosition, outcome.Err())
		if a.entry.Append.WaitsForCapacity && outcome.Problem != nil && outcome.Problem.Code != problem.OutcomeUnknown {
			f.recordChainGap(a)
		}
	}
	f.reportOutcome(now, a, outcome)
	f.queue.Remove(&a.queueEntry)
	f.pending.remove(a)
}

func (f *Forwarder[Token]) reportOutcome(now clock.Instant, a *attempt[Token], outcome Outcome) {
	if a.kind != KindAppend || !a.isForPeer {
		f.effects.Results = append(f.effects.Results, Result[Token]{a.token, outcome})
	} else if a.peer != nil {
		f.addPeerRun(now, a, convertOutcome(a.peerID, &outcome))
	}
}
