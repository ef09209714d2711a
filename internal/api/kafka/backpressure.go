package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// A producer with acks=0 never sends a batch again, and only TCP limits its rate. Where another producer gets
// a retriable error for overload, its connection therefore waits, and reads nothing meanwhile.
//
// Such an error also idles franz-go for up to 5 s. The gateway therefore resends the refused appends of
// other producers too, within their deadlines. The late responses limit those producers' rates.

const (
	// maxPartBytes bounds the batches of a Produce with acks=0 that start together. A larger batch starts alone.
	maxPartBytes = 64 << 10
	// headroomDivisor leaves kafkarecord.MaxBatchBytes of the smallest memory for clients. See produce_parts.go.
	headroomDivisor = 8
	// overloadTimeout bounds each wait for memory, and the retries of each append.
	overloadTimeout = time.Minute
	// memoryRetryInterval separates the attempts to reserve memory.
	memoryRetryInterval = 10 * time.Millisecond
	// maxThrottleTime is far below the request timeouts of clients, which count their pause.
	maxThrottleTime = time.Second
	// maxTimeoutDoublings leaves time for several attempts within overloadTimeout.
	maxTimeoutDoublings = 2
	// minRetryTimeout must remain for another attempt of an append with an answer. Less could turn its refusal into an unknown outcome.
	minRetryTimeout = time.Second
)

// overloadBackoff separates the attempts of an append.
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

// retryingAppend is an append that the gateway sends again after a refusal.
type retryingAppend struct {
	connection *connection
	run        *runOwner
	request    event.Append
	position   chain.Position
	// deadline ends the retries, and also the last attempt unless request.IsOnlyCopy.
	deadline time.Time
	// unknownCount is the number of attempts with an unknown outcome. Each doubles the timeout of the next, which
	// waits behind that copy on a slow link. With a constant timeout, the copies would fill the link and all expire.
	unknownCount int
	callback     service.AppendCallback
}

// submitAppend sends an append of pending, whose result is due at deadline unless nobody awaits it.
func (c *connection) submitAppend(pending *pendingBatch, request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	submitted := &retryingAppend{connection: c, run: pending.run, request: request, position: position, deadline: deadline, callback: callback}
	if pending.omitsAnswer && !pending.run.IsIdempotent() {
		submitted.request.IsOnlyCopy, submitted.deadline = true, time.Now().Add(overloadTimeout)
	}
	pending.run.retries.submitAppend(submitted)
}

func (a *retryingAppend) startAttempt() {
	deadline := a.deadline
	if a.request.IsOnlyCopy {
		deadline = time.Now().Add(service.DefaultTimeout << min(a.unknownCount, maxTimeoutDoublings))
	}
	a.request.AttemptNumber++
	chain.Append(a.connection.Backend.Appender, a.request, a.position, deadline, a.finishAttempt)
}

func (a *retryingAppend) finishAttempt(receipt event.Receipt, err error) {
	if err != nil {
		a.connection.throttle.recordResult(err)
	}
	if err != nil && a.shouldRetry(err) && a.connection.serving.Err() == nil {
		if errors.Is(err, problem.OutcomeUnknown) {
			a.unknownCount++
		}
		a.run.retries.scheduleRetry(a)
		return
	}
	if a.request.IsOnlyCopy && err != nil && !errors.Is(err, problem.RequestIDConflict) {
		a.connection.hasAbandonedAppend.Store(true)
	}
	a.callback(receipt, err)
}

// shouldRetry is false for problem.NoQuorum, because its error, or closing the connection, moves the producer to another gateway.
func (a *retryingAppend) shouldRetry(err error) bool {
	if !a.request.IsOnlyCopy {
		// After a failure in the run, the producer sends this batch again itself.
		return errors.Is(err, problem.Overloaded) && applyStep(a.run, (*kafkaproducer.Run).CheckAdmission) == nil && time.Until(a.deadline) >= minRetryTimeout
	}
	isRetriable := errors.Is(err, problem.Overloaded) || errors.Is(err, problem.PredecessorMissing) || errors.Is(err, problem.OutcomeUnknown)
	return isRetriable && !a.connection.hasAbandonedAppend.Load() && time.Now().Before(a.deadline)
}

// getMemoryTimeout leaves half of a Produce's own timeout for its appends.
func getMemoryTimeout(acks int16, produceTimeout time.Duration) time.Duration {
	if acks == 0 {
		return overloadTimeout
	}
	return min(produceTimeout/2, overloadTimeout)
}

// throttle holds the longest pause that the append path has asked a connection for since its last response.
type throttle struct{ delay atomic.Int64 }

func (t *throttle) recordResult(err error) {
	if delay := int64(min(problem.GetRetryDelay(err), maxThrottleTime)); delay > t.delay.Load() {
		t.delay.Store(delay)
	}
}

func (t *throttle) takeMillis() int32 {
	return int32(time.Duration(t.delay.Swap(0)).Milliseconds())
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
