package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// ProducerConfig configures a [Producer]. The zero value is valid.
type ProducerConfig struct {
	// AfterAny, unless empty, is a request ID that must precede the producer's first append. Any events under that ID
	// suffice, even another writer's. To depend on your own, repeat that append as the producer's first.
	AfterAny string
	// MaxPendingBytes bounds the appends that await their result, each counted as its size plus
	// 512 bytes. A larger append is sent alone. Zero or less selects DefaultMaxPendingBytes.
	MaxPendingBytes int
}

// Producer pipelines appends, and stores them in the order of its Append calls through all
// retries and failovers, also if some are duplicates. It is safe for concurrent use.
//
// The first append that fails permanently, or that sees no progress for Config.Timeout, stops
// the producer. Later appends that were already sent still report their true result; the others
// fail with [ErrProducerFailed]. To resume, repeat the appends from the failed one on a new Producer.
type Producer struct {
	client *Client
	// ctx ends when the producer or its client is closed.
	ctx             context.Context
	cancel          context.CancelFunc
	maxPendingBytes int64
	capacity        *semaphore.Weighted
	// wake tells the sending goroutine that the queue changed.
	wake notify.Signal

	mutex         sync.Mutex
	lastRequestID string
	// nextPosition is the position of the next append, with the SettledCount that receipts have proven.
	nextPosition chain.Position
	// queue holds the appends that have not been passed to their callback, in order.
	queue []*pendingAppend
	// sendIndex is at most the index in queue of the first append in stateWaiting.
	// Those before it that are in stateSent are on session, which is that of the latest attempt.
	sendIndex int
	session   *session
	// deadline is when retries stop. It is postponed whenever the first append succeeds.
	deadline time.Time
	delays   retrySchedule
	// retryTime, unless zero, is the time before which nothing is sent.
	retryTime time.Time
	// needsBudget is true if the next retry waits for the client's retry budget after retryTime.
	needsBudget bool
	// lacksQuorum is true from ErrNoQuorum to the next receipt. Meanwhile only the first append is sent.
	lacksQuorum bool
	// isFirstOverloaded has the same effect, from an ErrOverloaded of the first append to the next receipt. Its
	// successors cannot be stored without it, and resending them each time would overload the leader.
	isFirstOverloaded bool
	// failure is the error of the append that stopped the producer.
	failure error
	// isRunning is true while the sending goroutine exists, which it does only while it has work.
	isRunning bool
	// newest is the last accepted append, until its callback has returned.
	newest *pendingAppend
}

// NewProducer returns a Producer. An idle producer holds no goroutine and no connection of its own.
func (c *Client) NewProducer(config ProducerConfig) *Producer {
	if config.MaxPendingBytes <= 0 {
		config.MaxPendingBytes = DefaultMaxPendingBytes
	}
	producer := &Producer{
		client:          c,
		maxPendingBytes: int64(config.MaxPendingBytes),
		capacity:        semaphore.NewWeighted(int64(config.MaxPendingBytes)),
		wake:            notify.NewSignal(),
		lastRequestID:   config.AfterAny,
		nextPosition:    chain.Position{ChainID: chain.NewID()},
	}
	producer.ctx, producer.cancel = context.WithCancel(c.ctx)
	return producer
}

// Append copies and queues an append. It blocks only while MaxPendingBytes are pending, and ctx
// bounds only that wait.
//
// If it returns nil, callback, unless nil, is called exactly once with what [Client.Append]
// would return. Callbacks run in order, one at a time, and must not call the producer's methods.
// An error matches [ErrRefused], and leaves the producer as it was.
func (p *Producer) Append(ctx context.Context, requestID string, callback func(Receipt, error), events ...Event) error {
	request, err := event.NewAppend(requestID, "", events...)
	if err != nil {
		return newAppendError(requestID, false, err)
	}
	pending := &pendingAppend{request: request, callback: callback, cost: min(int64(request.Size()+pendingOverheadBytes), p.maxPendingBytes)}
	if err := p.capacity.Acquire(ctx, pending.cost); err != nil {
		return newAppendError(requestID, false, err)
	}
	if err := p.enqueueAppend(pending); err != nil {
		p.capacity.Release(pending.cost)
		return newAppendError(requestID, false, err)
	}
	return nil
}

func (p *Producer) enqueueAppend(pending *pendingAppend) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.getStopReasonLocked(); err != nil {
		return err
	}
	if pending.request.RequestID == p.lastRequestID {
		return fmt.Errorf("%w: the request ID repeats that of the preceding append; use a new ID for each append", ErrInvalidRequest)
	}
	pending.request.After, p.lastRequestID = p.lastRequestID, pending.request.RequestID
	pending.position = p.nextPosition
	p.nextPosition.Sequence++
	if len(p.queue) == 0 {
		p.deadline = time.Now().Add(p.client.timeout)
	}
	p.queue, p.newest = append(p.queue, pending), pending
	if p.isRunning {
		p.wake.Notify()
	} else {
		p.isRunning = true
		go p.runSender()
	}
	return nil
}

// getStopReasonLocked returns nil while the producer may send.
func (p *Producer) getStopReasonLocked() error {
	switch {
	case p.ctx.Err() != nil:
		return ErrClosed
	case p.failure != nil:
		// The failure is not wrapped, because its outcome belongs to another append.
		return fmt.Errorf("%w: %s", ErrProducerFailed, p.failure.Error())
	}
	return nil
}

// Flush waits until the callbacks of all earlier Append calls have returned. It returns the
// error that stopped the producer, if any. If ctx ends first, the appends continue.
func (p *Producer) Flush(ctx context.Context) error {
	p.mutex.Lock()
	var reported chan struct{}
	if p.newest != nil {
		if p.newest.reported == nil {
			p.newest.reported = make(chan struct{})
		}
		reported = p.newest.reported
	}
	p.mutex.Unlock()
	if reported != nil {
		select {
		case <-reported:
		case <-ctx.Done():
			return fmt.Errorf("%w: appends are still pending: %w", ErrOutcomeUnknown, ctx.Err())
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.failure
}

// Close flushes until ctx ends, and then fails the remaining appends with [ErrClosed]. All
// callbacks have returned when it does. It returns nil only if every accepted append is stored.
func (p *Producer) Close(ctx context.Context) error {
	_ = p.Flush(ctx) // The second Flush reports the result.
	p.cancel()
	return p.Flush(context.WithoutCancel(ctx))
}
