package kafkaapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/kafkarecord"
	"github.com/quorlog/quorlog/internal/kafkastate"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// pendingBatch is a producer's batch that the receiver has queued for the responder.
type pendingBatch struct {
	run     *producerRun
	request event.Append
	// endSequence is the first sequence of the next batch.
	endSequence int32
	// isFirstOfRun means that this connection has not seen the predecessor.
	isFirstOfRun bool
	// done is nil if the batch was refused without an append. Otherwise receipt and err may be
	// read once it is closed.
	done    chan struct{}
	receipt event.Receipt
	err     error
}

func (c *connection) startBatch(ctx context.Context, received *request, encoded []byte) *pendingBatch {
	batch, err := kafkarecord.ParseHeader(encoded)
	header := &batch.Header
	if err == nil && header.ProducerID >= 0 && (header.ProducerEpoch < 0 || header.FirstSequence < 0) {
		err = fmt.Errorf("the batch has epoch %d and sequence %d; neither may be negative: %w", header.ProducerEpoch, header.FirstSequence, kerr.InvalidRecord)
	}
	if err != nil {
		return &pendingBatch{err: err}
	}
	if !c.producer.isContinuedBy(header) {
		c.producer = newProducerRun(header, c.producer)
	}
	// The deadline starts before the epoch is checked, so that a pause after the check expires the append.
	run := c.producer
	pending := &pendingBatch{run: run}
	pending.request, pending.err = c.prepareAppend(ctx, run, &batch, received.arrivalTime)
	run.nextSequence += kafkastate.Sequence(max(header.NumRecords, 0))
	pending.endSequence = run.nextSequence.Wrap()
	// The payload replaces the frame, and is larger if the batch was compressed.
	extraBytes := max(len(pending.request.Payload)-received.reservedBytes, 0)
	if pending.err == nil {
		pending.err = c.memory.reserve(extraBytes)
	}
	if pending.err != nil {
		run.recordFailure(pending.err)
		return &pendingBatch{err: pending.err}
	}
	received.reservedBytes += extraBytes
	link := run.takeLink()
	pending.done, pending.isFirstOfRun = make(chan struct{}), link.Sequence == 0
	chain.Append(c.Backend.Appender, pending.request, link, received.arrivalTime.Add(service.DefaultTimeout), func(receipt event.Receipt, err error) {
		if pending.receipt = receipt; err != nil {
			pending.err = problem.ConvertForUser(err, problem.OutcomeUnknown)
			run.recordFailure(pending.err)
		}
		close(pending.done)
	})
	return pending
}

func (s *server) prepareAppend(ctx context.Context, run *producerRun, batch *kafkarecord.Batch, now time.Time) (event.Append, error) {
	if err := run.successorError.Load(); err != nil && run.isIdempotent() {
		return event.Append{}, *err
	}
	isFenced := false
	if run.needsEntry(now) {
		first, hasLaterEpoch, err := s.Store.LocateBatch(ctx, run.producerID, run.epoch, batch.Header.FirstSequence)
		if err != nil {
			return event.Append{}, fmt.Errorf("cannot update the producer's entry (%w): %w", err, kerr.NotLeaderForPartition)
		}
		run.nextSequence, run.storedFloor, isFenced = first, first.GetFloor(), hasLaterEpoch
	}
	end := run.nextSequence + kafkastate.Sequence(batch.Header.NumRecords)
	converted, err := batch.ConvertToAppend(run.formatRequestID(end), run.formatRequestID(run.nextSequence))
	if err != nil || !isFenced {
		run.lastBatchTime = now
		return converted, err
	}
	// An old epoch may still learn the offset of a stored batch, but stores nothing new.
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	if _, err = s.Backend.FindRequest(ctx, converted.RequestID); errors.Is(err, problem.NotFound) {
		err = fmt.Errorf("producer %d has used an epoch after %d: %w", run.producerID, run.epoch, kerr.InvalidProducerEpoch)
	}
	return converted, err
}
