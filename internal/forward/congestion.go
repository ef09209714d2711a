package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

// TakeSubmissionCount returns the number of operations since the previous call, refused ones included.
func (f *Forwarder[Token]) TakeSubmissionCount() (count int) {
	count, f.submissionCount = f.submissionCount, 0
	return count
}

// GetCommitLatency returns the latency of a reply that ReceiveReply has not yet been given. Only a
// newly stored append has one, because other replies can overtake the leader's queue.
func (f *Forwarder[Token]) GetCommitLatency(now clock.Instant, reply *Reply) (latency time.Duration, exists bool) {
	a := f.pending.byID[reply.ID.Attempt]
	if a == nil || a.operation.Kind != KindAppend || reply.ID.Number != a.copyCount || reply.Problem != nil || reply.Receipt.Duplicate {
		return 0, false
	}
	return now.Sub(a.sentAt), true
}
