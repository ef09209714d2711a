package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/problem"
)

// maxAttemptNumber bounds the priority that a client can claim.
const maxAttemptNumber = 17

var errCongested = &problem.Error{Code: problem.Overloaded, Detail: "the leader, or this member's connection to it, is overloaded; retry later or through another member"}

// SetMinAttemptNumber makes a new append fail with problem.Overloaded if GetPriority is below number.
func (f *Forwarder[Token]) SetMinAttemptNumber(number int) { f.minAttemptNumber = number }

func (f *Forwarder[Token]) exceedsWindow(now clock.Instant, a *attempt[Token]) bool {
	return f.minAttemptNumber > 0 && a.operation.Kind == KindAppend && GetPriority(now, a.operation.Append.AttemptNumber) < f.minAttemptNumber
}

// GetPriority returns the attempt number by which an append is admitted. An unnumbered attempt gets
// one from the clock: a constant would let the clients that do count starve it, and a random number
// for each append would leave gaps in a pipelined chain.
func GetPriority(now clock.Instant, attemptNumber uint32) int {
	if attemptNumber == 0 {
		return maxAttemptNumber - int(now.Sub(0).Milliseconds()%maxAttemptNumber)
	}
	return int(min(attemptNumber, maxAttemptNumber))
}

// TakeSubmissionCount returns the number of operations since the previous call, refused ones included.
func (f *Forwarder[Token]) TakeSubmissionCount() (count int) {
	count, f.submissionCount = f.submissionCount, 0
	return count
}

func (r *Reply) isNewlyStored() bool { return r.Problem == nil && !r.Receipt.Duplicate }

// IsAwaited reports whether the attempt of a reply has no result yet.
func (f *Forwarder[Token]) IsAwaited(reply *Reply) bool {
	return f.pending.byID[reply.ID.Attempt] != nil
}

// GetCommitLatency returns the latency of a reply that ReceiveReply has not yet been given. Only a
// newly stored append has one, because other replies can overtake the leader's queue.
func (f *Forwarder[Token]) GetCommitLatency(now clock.Instant, reply *Reply) (latency time.Duration, exists bool) {
	a := f.pending.byID[reply.ID.Attempt]
	if a == nil || a.operation.Kind != KindAppend || reply.ID.Number != a.copyCount || !reply.isNewlyStored() {
		return 0, false
	}
	return now.Sub(a.sentAt), true
}
