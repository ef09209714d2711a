package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// pendingBatch is a producer's batch that the receiver has queued for the responder.
type pendingBatch struct {
	producedBatch
	// batch is nil once the appends have replaced it.
	batch       *kafkarecord.Batch
	recordCount int
	run         *producerRun
	// omitsAnswer means that the request has acks=0.
	omitsAnswer bool
	// hasAwaitedMemory means that the memory of the appends was reserved before their conversion.
	hasAwaitedMemory bool
	// isFenced means that the producer has used a later epoch.
	isFenced bool
	// err is the answer to a batch that has failed. The responder may set it too.
	err error

	appends []event.Append
	// isSplit means that some records have their own request IDs. Otherwise there is one append.
	isSplit bool
	// endSequence is the first sequence of the next batch.
	endSequence kafkastate.Sequence
	// isFirstOfRun means that this connection has not seen the predecessor.
	isFirstOfRun bool

	// outcome delivers the first error of an append, or else nil once receipts is complete.
	outcome chan error
	// receipts has the zero value for each append of a split batch that had a request ID conflict.
	receipts      []event.Receipt
	answeredCount atomic.Int64
	// resends belongs to the responder, and has an element for each of those conflicts.
	resends []*resend
}

// joinRun leaves pending.run nil only after a final error.
func (c *connection) joinRun(pending *pendingBatch) error {
	batch, err := kafkarecord.ParseHeader(pending.encoded)
	header, selected := &batch.Header, runKey{pending.topic, pending.partition}
	if err := cmp.Or(err, validateTopicName(pending.topic)); err != nil {
		return err
	}
	if header.ProducerID >= 0 && (header.ProducerEpoch < 0 || header.FirstSequence < 0) {
		return fmt.Errorf("the batch has epoch %d and sequence %d; neither may be negative: %w", header.ProducerEpoch, header.FirstSequence, kerr.InvalidRecord)
	}
	run := c.producerRuns[selected]
	if !run.isContinuedBy(header) {
		run = newProducerRun(selected, header, run)
		c.producerRuns[selected] = run
	}
	pending.batch, pending.recordCount, pending.run = &batch, int(max(header.NumRecords, 0)), run
	if err := run.successorError.Load(); err != nil && run.isIdempotent() {
		return *err
	}
	return pending.memoryError
}

// getDeclaredRecordCount returns the batch's length if later overlap checks need it, and otherwise 0.
func (c *connection) getDeclaredRecordCount(pending *pendingBatch) int {
	if !c.client.quirks.has(quirkRebuildsRetries) || pending.run.hasSplitBatch || pending.recordCount > event.MaxKafkaAppendEvents {
		return 0
	}
	return pending.recordCount
}

// locateBatches must follow the start of the appends' deadline at received.arrivalTime, so that a pause after the check of the epoch expires them.
func (c *connection) locateBatches(ctx context.Context, received *request, batches []*pendingBatch) {
	var unlocated []*pendingBatch
	for _, pending := range batches {
		if pending.err == nil && pending.run.needsEntry(received.arrivalTime, c.getDeclaredRecordCount(pending)) {
			unlocated = append(unlocated, pending)
		}
	}
	callConcurrently(unlocated, func(pending *pendingBatch) { pending.err = c.locateBatch(ctx, pending) })
}

// locateBatch may run concurrently for batches of different runs.
func (c *connection) locateBatch(ctx context.Context, pending *pendingBatch) error {
	run := pending.run
	// A run keeps its unwrapped sequence, because the producer may have advanced by any distance while this batch waited.
	header := kafkastate.BatchHeader{Epoch: run.epoch, First: run.nextSequence, IsUnwrapped: run.recordCount > 0, RecordCount: c.getDeclaredRecordCount(pending)}
	located, err := c.Store.LocateBatch(ctx, run.getProducerKey(), header)
	if err != nil {
		return newEntryError(err)
	}
	run.nextSequence, run.storedFloor, run.maxRecordCount, pending.isFenced = located.First, located.First.GetFloor(), located.MaxRecordCount, located.IsFenced
	if located.FollowsReuse {
		return errPredecessorRejected
	}
	return nil
}

func newEntryError(cause error) error {
	return fmt.Errorf("cannot update the producer's entry (%w): %w", cause, kerr.NotLeaderForPartition)
}

func (c *connection) startBatch(ctx context.Context, received *request, pending *pendingBatch) {
	run := pending.run
	if pending.err == nil {
		pending.err = c.prepareAppends(ctx, received, pending)
	}
	run.nextSequence, run.recordCount = run.nextSequence+kafkastate.Sequence(pending.recordCount), run.recordCount+int64(pending.recordCount)
	if pending.endSequence = run.nextSequence; pending.err != nil {
		pending.appends = nil
		run.recordFailure(pending.err)
		return
	}
	pending.outcome, pending.receipts, pending.isFirstOfRun = make(chan error, 1), make([]event.Receipt, len(pending.appends)), run.position.Sequence == 0
	if !pending.isSplit && run.isIdempotent() {
		c.submitAppend(pending, pending.appends[0], run.takePosition(), received.arrivalTime.Add(service.DefaultTimeout), func(receipt event.Receipt, err error) {
			pending.recordResult(0, receipt, err)
		})
	} else if err := c.startSplitAppends(ctx, pending); err != nil {
		pending.recordFailure(err)
	}
}

// startSplitAppends blocks while the connection's window is full. Admission would otherwise refuse the
// last appends of a large batch, and its producer would send the whole batch again, with the same result.
// It also takes the whole batches of a producer without idempotence, which a refusal would reorder or lose.
func (c *connection) startSplitAppends(ctx context.Context, pending *pendingBatch) error {
	for i, current := range pending.appends {
		weight := int64(min(current.Size()+appendOverheadBytes, splitWindowBytes))
		if err := c.splitWindow.Acquire(ctx, weight); err != nil {
			return err
		}
		if err := pending.run.successorError.Load(); err != nil {
			c.splitWindow.Release(weight)
			return *err
		}
		position := pending.run.takePosition()
		position.SkipsConflict = pending.isSplit
		callback := func(receipt event.Receipt, err error) {
			pending.recordResult(i, receipt, err)
			c.splitWindow.Release(weight)
		}
		c.submitAppend(pending, current, position, time.Now().Add(service.DefaultTimeout), callback)
	}
	return nil
}

// recordFailure keeps the first failure.
func (p *pendingBatch) recordFailure(err error) {
	p.run.recordFailure(err)
	select {
	case p.outcome <- err:
	default:
	}
}

func (p *pendingBatch) recordResult(index int, receipt event.Receipt, err error) {
	switch {
	case err == nil:
		p.receipts[index] = receipt
	case p.isSplit && errors.Is(err, problem.RequestIDConflict):
	default:
		p.recordFailure(problem.ConvertForUser(err, problem.OutcomeUnknown))
		return
	}
	if p.answeredCount.Add(1) == int64(len(p.receipts)) {
		p.outcome <- nil
	}
}

func (c *connection) prepareAppends(ctx context.Context, received *request, pending *pendingBatch) (err error) {
	run := pending.run
	if pending.appends, err = pending.batch.ConvertToAppends(pending.topic, pending.partition, c.Backend.Resources.KafkaDecoders); err != nil {
		return err
	}
	pending.isSplit = run.assignRequestIDs(pending.appends)
	appendBytes := 0
	for i := range pending.appends {
		current := &pending.appends[i]
		current.ConnectionID = c.id
		if err := current.Validate(); err != nil {
			return err
		}
		if err := received.grant.AuthorizeAppend(current); err != nil {
			return err
		}
		appendBytes += len(current.Payload) + appendOverheadBytes
	}
	if err = run.checkOrder(c.acknowledgedEnds); c.client.quirks.has(quirkRebuildsRetries) {
		err = c.repartitions.filterRefusal(pending, err)
	}
	if err != nil {
		return err
	}
	// The appends replace the encoded batch, and are larger if that was compressed.
	if addedBytes := appendBytes - len(pending.encoded); addedBytes > 0 && !pending.hasAwaitedMemory {
		if err := c.checkAddedBytes(pending, addedBytes); err != nil {
			return err
		}
		if err := c.memory.resizeReservation(addedBytes); err != nil {
			return c.prepareAppendsAfterWait(ctx, received, pending, addedBytes)
		}
		received.reservedBytes += addedBytes
	}
	if !pending.isFenced {
		run.lastBatchTime = received.arrivalTime
		return c.checkOverlap(ctx, received, pending)
	}
	// An old epoch may still learn the offset of a stored batch, but stores nothing new.
	if _, err = c.findRequest(ctx, pending.appends[len(pending.appends)-1].RequestID); errors.Is(err, problem.NotFound) {
		err = fmt.Errorf("producer %d has used an epoch after %d: %w", run.producerID, run.epoch, kerr.InvalidProducerEpoch)
	}
	return err
}
