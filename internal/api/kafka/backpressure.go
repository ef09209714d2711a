package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// A producer with acks=0 never sends a batch again, and only TCP limits its rate. Where another producer gets
// a retriable error for overload, its connection therefore waits, and reads nothing meanwhile.

const (
	// maxPartBytes bounds the batches of a Produce with acks=0 that start together. A larger batch starts alone.
	maxPartBytes = 64 << 10
	// headroomDivisor leaves kafkarecord.MaxBatchBytes of the smallest memory for clients. See reserveWithHeadroom.
	headroomDivisor = 8
	// overloadTimeout bounds each wait for memory, and the retries of each append.
	overloadTimeout = time.Minute
)

// overloadBackoff separates the attempts of an append. Min is also the interval of the attempts to reserve memory.
var overloadBackoff = backoff.Policy{Min: 10 * time.Millisecond, Max: 250 * time.Millisecond}

// retryQueue resends the refused appends of one run in sequence order, with one timer. In any other order, the
// forwarder would refuse them again, or the leader would hold them while they fill the client's window.
type retryQueue struct {
	// sendMutex keeps a new append from overtaking a resend. Callbacks never take it, because they may run within startAttempt.
	sendMutex sync.Mutex

	mutex sync.Mutex
	// appends is empty unless a call of resendAppends is scheduled.
	appends []*retryingAppend
}

// submitAppend starts a new append, or queues it behind its refused predecessors.
func (q *retryQueue) submitAppend(a *retryingAppend) {
	q.sendMutex.Lock()
	defer q.sendMutex.Unlock()
	q.mutex.Lock()
	isQueued := len(q.appends) > 0
	if isQueued {
		q.appends = append(q.appends, a)
	}
	q.mutex.Unlock()
	if !isQueued {
		a.startAttempt()
	}
}

func (q *retryQueue) scheduleRetry(a *retryingAppend) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.appends = append(q.appends, a); len(q.appends) == 1 {
		time.AfterFunc(overloadBackoff.GetNthDelay(int(a.request.AttemptNumber)-1), q.resendAppends)
	}
}

func (q *retryQueue) resendAppends() {
	q.sendMutex.Lock()
	defer q.sendMutex.Unlock()
	q.mutex.Lock()
	appends := q.appends
	q.appends = nil
	q.mutex.Unlock()
	slices.SortFunc(appends, func(a, b *retryingAppend) int { return cmp.Compare(a.position.Sequence, b.position.Sequence) })
	for _, a := range appends {
		a.startAttempt()
	}
}

// retryingAppend is an append of a producer with acks=0 and without idempotence.
type retryingAppend struct {
	connection *connection
	queue      *retryQueue
	request    event.Append
	position   chain.Position
	deadline   time.Time
	callback   service.AppendCallback
}

func (a *retryingAppend) startAttempt() {
	a.request.AttemptNumber++
	chain.Append(a.connection.Backend.Appender, a.request, a.position, time.Now().Add(service.DefaultTimeout), a.finishAttempt)
}

// finishAttempt does not retry problem.NoQuorum, because closing the connection moves the producer to another gateway.
func (a *retryingAppend) finishAttempt(receipt event.Receipt, err error) {
	isRetriable := errors.Is(err, problem.Overloaded) || errors.Is(err, problem.PredecessorMissing) || errors.Is(err, problem.OutcomeUnknown)
	if isRetriable && !a.connection.hasAbandonedAppend.Load() && a.connection.serving.Err() == nil && time.Now().Before(a.deadline) {
		a.queue.scheduleRetry(a)
		return
	}
	if err != nil && !errors.Is(err, problem.RequestIDConflict) {
		a.connection.hasAbandonedAppend.Store(true)
	}
	a.callback(receipt, err)
}

// prepareAppendsAfterWait frees the appends, which no reservation covers, and converts the batch again once it has
// addedBytes for them. Only a producer with acks=0 waits for that.
func (c *connection) prepareAppendsAfterWait(ctx context.Context, received *request, pending *pendingBatch, addedBytes int) error {
	if !pending.omitsAnswer {
		return budget.ErrMemoryExhausted
	}
	pending.appends, pending.hasAwaitedMemory = nil, true
	if err := received.reserveMemory(&c.memory, addedBytes); err != nil {
		return err
	}
	return c.prepareAppends(ctx, received, pending)
}

// receiveParts reads the batches of a Produce with acks=0. It starts all but the last part as requests
// of their own, which take over the reserved memory, and leaves the last in received.
func (c *connection) receiveParts(ctx context.Context, received *request) error {
	decoder := received.produce.unreadBatches
	decoder.recordProgress, decoder.partBytes = c.memory.renewReservation, maxPartBytes
	decoder.restartTimeout = func() error { return c.setReadTimeout(ctx, transferTimeout) }
	decoder.submitPart = func(body produceRequest) error {
		part := *received
		part.produce, received.reservedBytes = &body, 0
		return c.submitRequest(ctx, &part)
	}
	decoder.decodeBatches()
	return decoder.err
}
