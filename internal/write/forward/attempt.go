package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/intrusive"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/admission"
	"github.com/quorlog/quorlog/internal/write/block"
)

// attempt is one submitted operation, with what is known of its copies.
type attempt[Token any] struct {
	// id is 0 unless the attempt is pending.
	id   uint64
	link intrusive.Link[attempt[Token]]
	// kind, entry.Append and expectedOffset are the Operation.
	kind                  Kind
	entry                 block.Entry
	expectedOffset        event.Offset
	token                 Token
	submittedAt, deadline clock.Instant
	// dueAt is when Tick examines the attempt.
	dueAt            clock.Instant
	dueLink          intrusive.HeapLink
	isRetryScheduled bool

	// copyCount is also the number of the latest copy.
	copyCount uint32
	// sentAt is when the latest copy of a query was sent.
	sentAt clock.Instant
	// unansweredCount counts an append's copies without an outcome. A closed connection does not answer a copy: the voter may have ordered it.
	unansweredCount uint32
	hasUnknownReply bool
	// lastProblem is the latest error reply other than NotLeader, or nil.
	lastProblem *problem.Error
	// isRelayed is true while the relay is responsible for the attempt, which includes resending it to a new leader.
	mayUseRelay, isRelayed bool
	// queueEntry is used only by this member's own appends.
	queueEntry admission.Entry[*attempt[Token]]

	// isForPeer is true for another member's operation. peer gets the outcome of such an append, under peerID.
	isForPeer bool
	peer      block.Sender
	peerID    block.ID
	// isAwaitingBlock is true while it is in peerAppends.unsent.
	isAwaitingBlock bool
}

// attemptReference outlasts an attempt, whose memory is reused.
type attemptReference[Token any] struct {
	attempt *attempt[Token]
	id      uint64
}

// getPending returns nil once the attempt has ended.
func (r attemptReference[Token]) getPending() *attempt[Token] {
	if r.attempt.id != r.id {
		return nil
	}
	return r.attempt
}

func (a *attempt[Token]) getSize() int { return block.GetCost(&a.entry.Append) }

// getCopyTimeout returns the time that the leader has for a copy that is sent at now.
func (a *attempt[Token]) getCopyTimeout(now clock.Instant) time.Duration {
	remaining := a.deadline.Sub(now)
	return remaining - min(remaining/replyMarginDivisor, maxReplyMargin)
}

// getCheckTime returns dueAt without a scheduled retry.
func (a *attempt[Token]) getCheckTime(now clock.Instant) clock.Instant {
	if a.entry.Append.WaitsForCapacity {
		return min(a.deadline, max(a.submittedAt.Add(quorumWait), now.Add(AnnouncementInterval)))
	}
	return a.deadline
}

// waitsForQuorum reports whether the append outlasts an outage until its deadline, because a refusal would lose it.
func (a *attempt[Token]) waitsForQuorum() bool {
	return a.entry.Append.IsOnlyCopy && a.entry.Append.WaitsForCapacity && !a.isForPeer
}

// mayCommit reports whether the attempt is an append with a copy that was not refused.
func (a *attempt[Token]) mayCommit() bool {
	return a.kind == KindAppend && (a.unansweredCount > 0 || a.hasUnknownReply)
}
