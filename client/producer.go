package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/event"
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
	client          *Client
	sender          *sender
	maxPendingBytes int64
	capacity        *semaphore.Weighted

	// The sender's mutex guards stream.
	stream appendStream

	// mutex guards the remaining fields, so that Append does not wait while the sender encodes. It is locked after the sender's.
	mutex         sync.Mutex
	lastRequestID string
	// accepted holds the appends that are not in stream yet. Unless it is empty, the sender's inbox has addAcceptedLocked.
	accepted []*pendingAppend
	isClosed bool
	// failure is a copy of the stream's.
	failure error
	// results holds the finished appends that await their callbacks, in order.
	results []*pendingAppend
	// isReporting is true while the goroutine that runs the callbacks exists.
	isReporting bool
	// newest is the last accepted append, until its callback has returned.
	newest *pendingAppend
}

// NewProducer returns a Producer. An idle producer holds no goroutine and no connection of its own.
func (c *Client) NewProducer(config ProducerConfig) *Producer {
	if config.MaxPendingBytes <= 0 {
		config.MaxPendingBytes = DefaultMaxPendingBytes
	}
	maxPendingBytes := int64(config.MaxPendingBytes)
	producer := &Producer{client: c, sender: c.sender, maxPendingBytes: maxPendingBytes, capacity: semaphore.NewWeighted(maxPendingBytes), lastRequestID: config.AfterAny}
	producer.stream = appendStream{producer: producer, nextPosition: chain.Position{ChainID: chain.NewID()}}
	return producer
}

// Append copies and queues an append. It blocks only while MaxPendingBytes are pending, and ctx
// bounds only that wait.
//
// If it returns nil, callback, unless nil, is called exactly once with what [Client.Append]
// would return. Callbacks run in order, one at a time, and must not call the producer's methods.
// An error matches [ErrRefused], and leaves the producer as it was.
func (p *Producer) Append(ctx context.Context, requestID string, callback func(Receipt, error), events ...Event) error {
	return p.AppendIf(ctx, requestID, Conditions{}, callback, events...)
}

// AppendIf is [Producer.Append] with the conditions of [Client.AppendIf].
func (p *Producer) AppendIf(ctx context.Context, requestID string, conditions Conditions, callback func(Receipt, error), events ...Event) error {
	request, err := event.NewAppend(requestID, "", convertEvents(events)...)
	if err == nil {
		request.Conditions, err = p.client.encodeConditions(ctx, &conditions)
	}
	if err == nil {
		err = p.client.checkExpectedVersions(ctx, requestID, events)
	}
	if err != nil {
		return newAppendError(requestID, false, err)
	}
	pending := &pendingAppend{request: request, callback: callback, cost: min(int64(request.Size()+pendingOverheadBytes), p.maxPendingBytes)}
	if err := p.capacity.Acquire(ctx, pending.cost); err != nil {
		return newAppendError(requestID, false, err)
	}
	if err := p.acceptAppend(pending); err != nil {
		p.capacity.Release(pending.cost)
		return newAppendError(requestID, false, err)
	}
	return nil
}

func (p *Producer) acceptAppend(pending *pendingAppend) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isClosed || p.sender.isClosed.Load():
		return ErrClosed
	case p.failure != nil:
		return describeProducerFailure(p.failure)
	case pending.request.RequestID == p.lastRequestID:
		return fmt.Errorf("%w: the request ID repeats that of the preceding append; use a new ID for each append", ErrInvalidRequest)
	}
	pending.request.After, p.lastRequestID, p.newest = p.lastRequestID, pending.request.RequestID, pending
	if p.accepted = append(p.accepted, pending); len(p.accepted) == 1 {
		p.sender.postAsync(p.addAcceptedLocked)
	}
	return nil
}

// addAcceptedLocked runs under the sender's mutex.
func (p *Producer) addAcceptedLocked(now time.Time) {
	p.mutex.Lock()
	accepted := p.accepted
	p.accepted = nil
	p.mutex.Unlock()
	stream := &p.stream
	if len(stream.queue) == 0 {
		stream.startTime, stream.deadline, stream.retryTime = now, now.Add(p.sender.client.timeout), time.Time{}
	}
	p.sender.addAppendsLocked(stream, now, accepted...)
}

// addResult takes the failure of the stream, or nil, with each finished append.
func (p *Producer) addResult(finished *pendingAppend, failure error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.results, p.failure = append(p.results, finished), failure
	if !p.isReporting {
		p.isReporting = true
		go p.reportResults()
	}
}

// reportResults runs the callbacks, so that a slow one delays no reply.
func (p *Producer) reportResults() {
	for results := p.takeResults(nil); len(results) > 0; results = p.takeResults(results) {
		var cost int64
		for _, finished := range results {
			if finished.callback != nil {
				finished.callback(finished.getOutcome())
			}
			cost += finished.cost
		}
		p.capacity.Release(cost)
	}
}

// takeResults tells Flush about the appends in reported. If it returns none, the calling goroutine must end.
func (p *Producer) takeResults(reported []*pendingAppend) (results []*pendingAppend) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, finished := range reported {
		if finished.reported != nil {
			close(finished.reported)
		}
		if finished == p.newest {
			p.newest = nil
		}
	}
	clear(reported)
	results, p.results, p.isReporting = p.results, reported[:0], len(p.results) > 0
	return results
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
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.sender.run(func(now time.Time) {
		p.stream.isClosed = true
		p.sender.updateStreamLocked(&p.stream, now)
	})
	return p.Flush(context.WithoutCancel(ctx))
}
