package forward

import "github.com/quorlog/quorlog/internal/base/clock"

func (f *Forwarder[Token]) submitQuery(now clock.Instant, query *Operation, deadline clock.Instant, token Token, isForPeer bool) {
	a := f.pending.create(now, query.Kind, deadline)
	a.entry.Append, a.expectedOffset, a.token, a.isForPeer = query.Append, query.ExpectedOffset, token, isForPeer
	if f.admitAttempt(now, a) {
		f.sendQuery(now, a)
	}
}

// sendQuery sends a copy if the route and the deadline permit.
func (f *Forwarder[Token]) sendQuery(now clock.Instant, a *attempt[Token]) {
	if now >= a.deadline || !f.route.exists() || f.route.isIndirect && a.isForPeer {
		return
	}
	a.copyCount++
	a.sentAt = now
	f.effects.Sends = append(f.effects.Sends, Send{Voter: f.route.voter, Request: Request{
		ID: TransmissionID{Attempt: a.id, Number: a.copyCount}, Timeout: a.getCopyTimeout(now), IsIndirect: f.route.isIndirect,
		Operation: Operation{Kind: a.kind, Append: a.entry.Append, ExpectedOffset: a.expectedOffset},
	}})
	f.pingAt = min(f.pingAt, now.Add(f.getBusyPingDelay()))
}

// ReceiveReply handles voter's reply to a query.
func (f *Forwarder[Token]) ReceiveReply(now clock.Instant, voter string, reply Reply) {
	switch a := f.pending.queries[reply.ID.Attempt]; {
	case a == nil:
	case reply.Problem == nil:
		f.routeLatency.Observe(now.Sub(a.sentAt))
		f.observeReceipt(reply.Receipt)
		f.observeCommit(reply.Commit)
		f.finishAttempt(now, a, reply.Outcome)
	case reply.ID.Number == a.copyCount:
		f.handleProblem(now, a, reply.Problem, false)
	}
	f.recordContact(now, voter)
}
