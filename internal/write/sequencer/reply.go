package sequencer

import (
	"errors"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// Errors that overload or a failover produces in bulk are allocated once.
var (
	// ErrNotLeader answers a copy that this voter has not ordered and never will.
	ErrNotLeader = problem.Errorf(problem.NotLeader, "this voter is not the leader; send the request to the current leader")
	// ErrQueueFull refuses an append beyond Limits.MaxPendingBytes.
	ErrQueueFull = problem.Errorf(problem.Overloaded, "the leader's append queue is full; retry later")

	errHeldBytesExceeded = problem.Errorf(problem.Overloaded, "too many appends are waiting for a predecessor or for a read of old events; retry later")
	errExpiredUnordered  = problem.Errorf(problem.Overloaded, "the leader could not order the append before its deadline; retry later")
	errExpiredWhileHeld  = problem.Errorf(problem.Overloaded, "the append waited for a predecessor or for a read of old events until its deadline; retry later")
	errStorageFull       = problem.Errorf(problem.StorageFull, "the voters' disks are full; free disk space and retry")
	errCommitStalled     = problem.Errorf(problem.NoQuorum, "no majority of the voters can store appends; retry later, and run `quorlog status` for the cause")
	errLeadershipLost    = problem.Errorf(problem.OutcomeUnknown, "leadership changed before the append committed; retry with the same request ID")
	errMayStillCommit    = problem.Errorf(problem.OutcomeUnknown, "an append with this request ID may still commit; retry with the same request ID")

	errChainMayStillCommit = problem.Errorf(problem.OutcomeUnknown, "the earlier appends of the same producer or upload have not committed yet; retry with the same request ID")
)

type reply struct {
	callback service.AppendCallback
	receipt  event.Receipt
	err      error
}

// Replies holds the answers to requests, in the order of the decisions.
type Replies []reply

// Deliver calls the callbacks. Any goroutine may call it, once.
func (r Replies) Deliver() {
	for _, current := range r {
		current.callback(current.receipt, current.err)
	}
}

// SplitUnconfirmed separates the refusals which state that Append.After is not in the log. A deposed leader lacks
// the appends of later terms, so those hold only if it confirms its leadership afterwards. It modifies r.
func (r Replies) SplitUnconfirmed() (final, unconfirmed Replies) {
	for _, current := range r {
		if current.needsConfirmation() {
			unconfirmed = append(unconfirmed, current)
		}
	}
	if len(unconfirmed) == 0 {
		return r, nil
	}
	return slices.DeleteFunc(r, reply.needsConfirmation), unconfirmed
}

// needsConfirmation is false for the uses of problem.PredecessorMissing that every sender retries.
func (r reply) needsConfirmation() bool {
	return r.err != nil && errors.Is(r.err, problem.PredecessorMissing) && !errors.Is(r.err, errChainIncomplete) && !errors.Is(r.err, errOverlapsUncommitted)
}

// ReplaceErrors makes err the answer to each request of r.
func (r Replies) ReplaceErrors(err error) {
	for i := range r {
		r[i].err = err
	}
}

// TakeReplies returns the answers since the last call. No method of Sequencer calls a callback.
func (s *Sequencer) TakeReplies() (replies Replies) {
	replies, s.replies = s.replies, nil
	return replies
}

func (s *Sequencer) addError(callback service.AppendCallback, err error) {
	s.replies = append(s.replies, reply{callback: callback, err: err})
}

func (s *Sequencer) addReceipt(callback service.AppendCallback, original dedup.Original, isDuplicate bool) {
	receipt := event.Receipt{Offset: original.Offset, Count: original.EventCount, Duplicate: isDuplicate}
	s.replies = append(s.replies, reply{callback: callback, receipt: receipt})
}

func hasSameContent(request *Request, original dedup.Original) bool {
	return request.Append.EventCount == original.EventCount && request.ContentDigest == original.ContentDigest
}

// addDuplicateReply answers a request whose ID another copy has committed.
func (s *Sequencer) addDuplicateReply(request *Request, original dedup.Original) {
	if hasSameContent(request, original) {
		s.addReceipt(request.Callback, original, true)
		return
	}
	s.addError(request.Callback, problem.Errorf(problem.RequestIDConflict,
		"request ID %q is stored at offset %d with different events; a retry must repeat the events exactly, and each other append needs its own request ID", request.Append.RequestID, original.Offset))
}

func (s *Sequencer) acknowledgeAttempt(current *attempt) {
	if current.isOriginal {
		s.addReceipt(current.Callback, current.state.original, false)
	} else {
		s.addDuplicateReply(current.Request, current.state.original)
	}
	s.removeAttempt(current)
	current.Request = nil
	s.pending.free.addObject(current)
}

// refuseAttempt answers with refusal, unless another copy has committed or still can. A duplicate
// in a chain is refused too, because its acknowledgement would imply that of the earlier appends.
func (s *Sequencer) refuseAttempt(current *attempt, refusal error) {
	if current.state.status == statusCommitted && current.ChainPosition.IsZero() {
		s.acknowledgeAttempt(current)
		return
	}
	if current.isSettledDuplicate() {
		s.addError(current.Callback, errChainMayStillCommit)
		s.removeAttempt(current)
		return
	}
	s.removeAttempt(current)
	s.refuseRequest(current.Request, current.state, refusal)
}

// isSettledDuplicate reports whether the chain has passed a committed duplicate. Its successors may
// be stored, so it must not be refused: a sender stores nothing after a refused append.
func (a *attempt) isSettledDuplicate() bool {
	return a.state.status == statusCommitted && !a.ChainPosition.IsZero() && a.chain == nil
}

// refuseRequest replaces refusal by an unknown outcome while another copy with the same request
// ID is here. The two may be one attempt that a gateway sent along two paths, and the producer
// would be told "never stored" about an append that then commits.
func (s *Sequencer) refuseRequest(request *Request, state *idState, refusal error) {
	if state.status == statusOrdered || state.attemptCount > 0 {
		s.addError(request.Callback, errMayStillCommit)
		return
	}
	s.addError(request.Callback, refusal)
	s.RefuseSuccessors(request.ChainPosition)
}

func newPredecessorMissingError(current *attempt) error {
	return problem.Errorf(problem.PredecessorMissing,
		"after names request ID %q, which is not in the log; append that request first", current.Append.After)
}
