package sequencer

import (
	"errors"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/block"
)

// Errors that overload or a failover produces in bulk are allocated once.
var (
	// ErrNotLeader answers a copy that this voter has not ordered and never will.
	ErrNotLeader = problem.Errorf(problem.NotLeader, "this voter is not the leader; send the request to the current leader")
	// ErrQueueFull refuses an append beyond Limits.MaxPendingBytes.
	ErrQueueFull = problem.Errorf(problem.Overloaded, "the leader's append queue is full; retry later")

	errHeldBytesExceeded = problem.Errorf(problem.Overloaded, "too many appends are waiting for a predecessor or for a read of old events; retry later")
	errExpiredUnordered  = problem.Errorf(problem.Overloaded, "the leader could not order the append before its deadline; retry later")
	errExpiredWhileHeld  = problem.Errorf(problem.Overloaded, "the append waited for a predecessor, for a read of old events or for an earlier change of what its conditions name until its deadline; retry later")
	errStorageFull       = problem.Errorf(problem.StorageFull, "the voters' disks are full; free disk space and retry")
	errCommitStalled     = problem.Errorf(problem.NoQuorum, "no majority of the voters can store appends; retry later, and run `quorlog status` for the cause")
	errLeadershipLost    = problem.Errorf(problem.OutcomeUnknown, "leadership changed before the append committed; retry with the same request ID")
	errMayStillCommit    = problem.Errorf(problem.OutcomeUnknown, "an append with this request ID may still commit; retry with the same request ID")

	errChainMayStillCommit = problem.Errorf(problem.OutcomeUnknown, "the earlier appends of the same producer or upload have not committed yet; retry with the same request ID")
)

// Receiver takes the replies to requests.
type Receiver interface {
	// ReceiveReplies must retain neither argument.
	ReceiveReplies(now clock.Instant, replies Replies, buffers *DeliveryBuffers)
	// FlushReplies follows the last ReceiveReplies of a delivery.
	FlushReplies()
}

// Address is what the replies to a request need of it.
type Address struct {
	Receiver Receiver
	ID       block.ID
	// Cost is the credit that the request uses. Only its first reply has it.
	Cost        int
	Fingerprint block.Fingerprint
}

// Reply is a request's only result, unless it IsDeferred. That may precede the result once.
type Reply struct {
	Address
	Receipt    event.Receipt
	Err        error
	IsDeferred bool
}

// Replies holds the answers to requests, in the order of the decisions.
type Replies []Reply

// RefuseRequests returns the replies to requests that no Sequencer has taken.
func RefuseRequests(requests []Request, refusal error) Replies {
	replies := make(Replies, len(requests))
	for i := range requests {
		replies[i] = Reply{Address: requests[i].Address, Err: refusal}
	}
	return replies
}

// Deliver passes consecutive replies to their Receiver in one call. Any goroutine may call it, once.
func (r Replies) Deliver(now clock.Instant) {
	var buffers DeliveryBuffers
	for start, end := 0, 1; start < len(r); end++ {
		if end == len(r) || r[end].Receiver != r[start].Receiver {
			r[start].Receiver.ReceiveReplies(now, r[start:end], &buffers)
			start = end
		}
	}
	for i := range r {
		if i == 0 || r[i].Receiver != r[i-1].Receiver {
			r[i].Receiver.FlushReplies()
		}
	}
}

// SplitUnconfirmed separates the refusals which state that Append.After is not in the log, or that a condition fails. A deposed
// leader lacks the appends of later terms, so those hold only if it confirms its leadership afterwards. It modifies r.
func (r Replies) SplitUnconfirmed() (final, unconfirmed Replies) {
	for i := range r {
		if r[i].Err != nil && r[i].needsConfirmation() {
			unconfirmed = append(unconfirmed, r[i])
		}
	}
	if len(unconfirmed) == 0 {
		return r, nil
	}
	return slices.DeleteFunc(r, Reply.needsConfirmation), unconfirmed
}

// needsConfirmation is false for the uses of problem.PredecessorMissing that every sender retries.
func (r Reply) needsConfirmation() bool {
	if _, isCondition := errors.AsType[conditionError](r.Err); isCondition {
		return true
	}
	return errors.Is(r.Err, problem.PredecessorMissing) && !errors.Is(r.Err, errChainIncomplete) && !errors.Is(r.Err, errOverlapsUncommitted)
}

// ApplyConfirmation takes the result of a confirmation that began after SplitUnconfirmed. Unless
// the voter still led term, it replaces the refusals with a temporary error.
func (r Replies) ApplyConfirmation(term event.Term, confirmed event.LogPosition, err error) {
	if err == nil && confirmed.Term != term {
		err = ErrNotLeader
	}
	for i := 0; i < len(r) && err != nil; i++ {
		r[i].Err = err
	}
}

// TakeReplies returns the answers since the last call. No method of Sequencer calls a Receiver.
func (s *Sequencer) TakeReplies() (replies Replies) {
	replies, s.replies = s.replies, nil
	return replies
}

func (s *Sequencer) addError(request *Request, err error) {
	s.replies = append(s.replies, Reply{Address: request.Address, Err: err})
}

func newReceiptReply(request *Request, original dedup.Original, isDuplicate bool) Reply {
	return Reply{Address: request.Address, Receipt: event.Receipt{Offset: original.Offset, Count: original.EventCount, Duplicate: isDuplicate}}
}

// HasContentOf reports whether the request has the same events as original.
func (r *Request) HasContentOf(original dedup.Original) bool {
	return r.Append.EventCount == original.EventCount && r.ContentDigest == original.ContentDigest
}

// markIfDuplicate may precede the original's commit, because a batch that keeps the request's payload follows the original in the log.
func markIfDuplicate(request *Request, state *idState) {
	if state.status >= statusOrdered && request.HasContentOf(state.original) {
		request.Append.MarkDuplicate()
	}
}

// addDuplicateReply answers a request whose ID another copy has committed.
func (s *Sequencer) addDuplicateReply(request *Request, original dedup.Original) {
	if request.HasContentOf(original) {
		s.replies = append(s.replies, newReceiptReply(request, original, true))
		return
	}
	s.addError(request, problem.Errorf(problem.RequestIDConflict,
		"request ID %q is stored at offset %d with different events; a retry must repeat the events exactly, and each other append needs its own request ID", request.Append.RequestID, original.Offset))
}

func (s *Sequencer) acknowledgeAttempt(current *attempt) {
	s.addDuplicateReply(current.Request, current.state.original)
	s.recycleAttempt(current)
}

// refuseAttempt answers with refusal, unless another copy has committed or still can. A duplicate
// in a chain is refused too, because its acknowledgement would imply that of the earlier appends.
func (s *Sequencer) refuseAttempt(current *attempt, refusal error) {
	if current.state.status == statusCommitted && current.ChainPosition.IsZero() {
		s.acknowledgeAttempt(current)
		return
	}
	if current.isSettledDuplicate() {
		s.addError(current.Request, errChainMayStillCommit)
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
		s.addError(request, errMayStillCommit)
		return
	}
	s.addError(request, refusal)
	s.RefuseSuccessors(request.ChainPosition)
}

func newPredecessorMissingError(current *attempt) error {
	return problem.Errorf(problem.PredecessorMissing,
		"after names request ID %q, which is not in the log; append that request first", current.Append.After)
}
