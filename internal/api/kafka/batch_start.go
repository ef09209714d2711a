package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// pendingBatch is a producer's batch that the receiver has queued for the responder.
type pendingBatch struct {
	producedBatch
	// batch is empty once the appends have replaced it.
	batch       kafkarecord.Batch
	recordCount int
	run         *runOwner
	// omitsAnswer means that the request has acks=0.
	omitsAnswer bool
	// startTime is that of the batch's request.
	startTime time.Time
	// quirks are those of the batch's request.
	quirks quirkSet
	// isFenced is kafkastate.Location.IsFenced.
	isFenced bool
	// isSplitDelayed means that a pause refuses the batch if it has request IDs. See checkPausedProduce.
	isSplitDelayed bool
	// err is the answer to a batch that has failed. The responder may set it too.
	err error

	appends []event.Append
	// appendBytes is the memory of appends. addedBytes is the part of that beyond the encoded batch that is reserved.
	appendBytes, addedBytes int
	plan                    kafkaproducer.Plan
	started                 kafkaproducer.Batch
	// epochClaim, unless empty, replaces the After of each append. See event.ParseKafkaEpoch.
	epochClaim string

	// outcome delivers the first error of an append, or else nil once receipts is complete. It is nil unless the appends have started.
	outcome chan error
	// receipts has the zero value for each append of a split batch that had a request ID conflict.
	receipts      []event.Receipt
	answeredCount atomic.Int64

	// These fields belong to the responder. resends has an element for each request ID conflict.
	result  kafkaproducer.Result
	resends []*resend
}

// joinRun leaves pending.run nil only after a final error.
func (c *connection) joinRun(ctx context.Context, produce *pendingProduce, pending *pendingBatch) error {
	batch, err := kafkarecord.ParseHeader(pending.encoded)
	if err := cmp.Or(err, validateTopicName(pending.topic)); err != nil {
		return err
	}
	header := kafkaproducer.Header{ProducerID: batch.Header.ProducerID, Epoch: batch.Header.ProducerEpoch, FirstSequence: batch.Header.FirstSequence}
	if header.ProducerID >= 0 && (header.Epoch < 0 || header.FirstSequence < 0) {
		return fmt.Errorf("the batch has epoch %d and sequence %d; neither may be negative: %w", header.Epoch, header.FirstSequence, kerr.InvalidRecord)
	}
	pending.batch, pending.recordCount = batch, int(max(batch.Header.NumRecords, 0))
	selected := runKey{pending.topic, pending.partition}
	producer, unwrapError := c.unwrapProducer(ctx, produce, selected, header)
	header.ProducerID = kafkastate.GetWrappedID(producer.id, producer.wrapCount)
	pending.run, err = c.runs.joinRun(selected, header, producer)
	return cmp.Or(err, unwrapError, pending.memoryError)
}

// locateBatches must follow the start of the appends' deadline at received.arrivalTime, so that a pause after the check of the epoch expires them.
func (c *connection) locateBatches(ctx context.Context, received *request, batches []*pendingBatch) {
	type entryQuery struct {
		pending *pendingBatch
		header  kafkastate.BatchHeader
		// firstRecord is the result of inspectFirstBatch.
		firstRecord *recordFingerprint
	}
	var queries []entryQuery
	for _, pending := range batches {
		if pending.err != nil {
			continue
		}
		declaredCount := 0
		if c.client.quirks.has(quirkRebuildsRetries) && pending.recordCount <= event.MaxKafkaAppendEvents {
			declaredCount = pending.recordCount
		}
		pending.run.update(func(run *kafkaproducer.Run) {
			if header, isNeeded := run.GetEntryQuery(received.arrivalTime, declaredCount); isNeeded {
				queries = append(queries, entryQuery{pending: pending, header: header})
			}
		})
	}
	for i, query := range queries {
		queries[i].firstRecord = c.inspectFirstBatch(query.pending, query.header)
	}
	if len(queries) > 0 {
		callConcurrently(queries, func(query entryQuery) {
			query.pending.err = c.locateBatch(ctx, query.pending, query.header, query.firstRecord)
		})
	}
}

func (c *connection) locateBatch(ctx context.Context, pending *pendingBatch, header kafkastate.BatchHeader, firstRecord *recordFingerprint) error {
	located, err := c.updateEntry(ctx, pending, header)
	if previous, hasWrapped := pending.getIdentityBeforeWrap(); hasWrapped && err == nil && located.First == 0 {
		err = c.callLeader(ctx, func() error { return c.Store.CloseEpochs(ctx, previous.Key) })
	}
	if err != nil {
		return newEntryError(err)
	}
	pending.isFenced = located.IsFenced
	err = applyStep(pending.run, func(run *kafkaproducer.Run) error { return run.ApplyEntry(located) })
	if err != nil || located.IsFenced || firstRecord == nil {
		return err
	}
	return c.checkFirstBatch(ctx, pending, header, located.First, *firstRecord)
}

func (s *server) updateEntry(ctx context.Context, pending *pendingBatch, header kafkastate.BatchHeader) (located kafkastate.Location, err error) {
	err = s.callLeader(ctx, func() error {
		located, err = s.Store.LocateBatch(ctx, pending.run.Key, header)
		return err
	})
	return located, err
}

func (s *server) waitForOrderedBatches(ctx context.Context) error {
	if err := s.callLeader(ctx, func() error { return s.Store.WaitForOrderedBatches(ctx) }); err != nil {
		return fmt.Errorf("cannot wait for the producer's earlier batches (%w): %w", err, kerr.NotLeaderForPartition)
	}
	return nil
}

func newEntryError(cause error) error {
	return fmt.Errorf("cannot update the producer's entry (%w): %w", cause, kerr.NotLeaderForPartition)
}

// prepareAppends may be repeated after budget.ErrMemoryExhausted, once the caller has reserved the batch's missing bytes.
func (c *connection) prepareAppends(ctx context.Context, received *request, pending *pendingBatch) (err error) {
	if pending.appends, err = pending.batch.ConvertToAppends(pending.topic, pending.partition, c.Backend.Resources.KafkaDecoders); err != nil {
		return err
	}
	pending.run.update(func(run *kafkaproducer.Run) { pending.plan = run.PlanBatch(pending.appends) })
	pending.appendBytes = 0
	for i := range pending.appends {
		current := &pending.appends[i]
		current.ConnectionID = c.id
		if err := current.Validate(); err != nil {
			return err
		}
		if err := received.grant.AuthorizeAppend(current); err != nil {
			return err
		}
		if current.Quota != nil {
			current.Quota = &event.TokenQuota{Quota: current.Quota.Quota, SenderID: uint64(c.id), IsAcquired: true} // See waitForQuota.
		}
		pending.appendBytes += len(current.Payload) + appendOverheadBytes
	}
	if err := pending.checkVersionedBatch(); err != nil {
		return err
	}
	if err := c.checkExpectedVersions(ctx, received, pending.appends); err != nil {
		return err
	}
	if pending.plan.IsSplit && pending.isSplitDelayed {
		return errDelayedByPause
	}
	if err := c.checkOrder(pending); err != nil {
		return err
	}
	if missingBytes := pending.getMissingBytes(); missingBytes > 0 {
		if err := c.checkAddedBytes(pending, missingBytes); err != nil {
			return err
		}
		if c.memory.resizeReservation(missingBytes) != nil {
			// No reservation covers the appends.
			pending.appends = nil
			return budget.ErrMemoryExhausted
		}
		received.reservedBytes += missingBytes
		pending.addedBytes += missingBytes
	}
	if !pending.isFenced {
		pending.run.update(func(run *kafkaproducer.Run) { run.RecordArrival(received.arrivalTime) })
		return c.checkOverlap(ctx, received, pending)
	}
	// A fenced batch may still learn its offset if it is stored, but stores nothing new.
	if _, err = c.findRequest(ctx, pending.appends[len(pending.appends)-1].RequestID); errors.Is(err, problem.NotFound) {
		err = pending.newFencedError()
	}
	return err
}

// newFencedError is final, so a producer that has restarted its sequences below the fence takes a new epoch.
func (p *pendingBatch) newFencedError() error {
	return fmt.Errorf("producer %d has used an epoch after %d, or has continued without this batch: %w", p.run.Key.ID, p.run.Epoch, kerr.InvalidProducerEpoch)
}

// getMissingBytes returns what the appends need beyond the batch's reservation. They replace the encoded batch, which may be compressed.
func (p *pendingBatch) getMissingBytes() int { return p.appendBytes - len(p.encoded) - p.addedBytes }

func (c *connection) checkOrder(pending *pendingBatch) (err error) {
	if pending.plan.IsUnordered {
		storedEnd, _ := c.storedEnds.Peek(pending.run.IDPrefix)
		err = pending.plan.CheckOrder(storedEnd)
	}
	if c.client.quirks.has(quirkRebuildsRetries) {
		return c.repartitions.filterRefusal(pending, err)
	}
	if err != nil {
		pending.run.update(func(run *kafkaproducer.Run) { run.RecordUnknownPredecessor(pending.plan.Sequences.First) })
	}
	return err
}

// startBatch follows prepareAppends, or a refusal.
func (c *connection) startBatch(ctx context.Context, produce *pendingProduce, pending *pendingBatch) {
	pending.run.update(func(run *kafkaproducer.Run) { pending.started = run.StartBatch(pending.recordCount) })
	if pending.err != nil {
		pending.appends = nil
		pending.recordFailure(pending.err)
		return
	}
	pending.outcome, pending.receipts = make(chan error, 1), make([]event.Receipt, len(pending.appends))
	pending.epochClaim = c.formatEpochClaim(pending)
	for i := range pending.appends {
		if err := c.startAppend(ctx, produce, pending, i); err != nil {
			pending.recordFailure(err)
			return
		}
	}
}

// formatEpochClaim lets the leader refuse an earlier epoch or an abandoned batch, which the request IDs of a split batch do not show.
// After an unknown predecessor, the epoch makes it record the sequences, so that it stores no earlier batch later.
func (c *connection) formatEpochClaim(pending *pendingBatch) string {
	switch {
	case !pending.plan.IsSplit && !pending.plan.FollowsUnknownBatch, !pending.run.IsIdempotent(), c.Store.GetFeatureLevel() < wire.FeatureLevel4:
		return ""
	case pending.plan.IsSplit && !pending.quirks.has(quirkRebuildsRetries) && c.Store.GetFeatureLevel() >= wire.FeatureLevel5:
		return event.FormatKafkaBatchStart(pending.run.IDPrefix, int64(pending.plan.Sequences.First))
	}
	return pending.run.IDPrefix
}

// startAppend may wait for the windows. A producer with idempotence bounds its whole batches itself.
func (c *connection) startAppend(ctx context.Context, produce *pendingProduce, pending *pendingBatch, index int) error {
	request, usesSplitWindow := pending.appends[index], pending.plan.IsSplit || !pending.run.IsIdempotent()
	charge, err := c.chargeAppend(ctx, request.Size()+appendOverheadBytes, usesSplitWindow)
	if err == nil {
		// This follows every wait of the append: for its quota, its memory, its producer's entry and the windows.
		if err = produce.received.grant.RequireLease(); err != nil && pending.omitsAnswer {
			err = c.awaitLease(ctx, produce.received, produce.received.grant.RequireLease)
		}
	}
	var position chain.Position
	if err == nil {
		pending.run.update(func(run *kafkaproducer.Run) { position, err = run.TakePosition() })
	}
	if err != nil {
		c.releaseAppend(charge)
		return err
	}
	position.SkipsConflict = pending.plan.IsSplit
	request.After = cmp.Or(pending.epochClaim, request.After)
	startTime, timeout := produce.received.arrivalTime, getAppendTimeout(c.unansweredBytes.Load(), produce.body.timeout)
	if usesSplitWindow {
		startTime = time.Now()
	}
	request.WaitsForCapacity, request.AttemptNumber = true, 1
	if pending.omitsAnswer && !pending.run.IsIdempotent() {
		request.IsOnlyCopy, timeout = true, overloadTimeout
	}
	chain.Append(c.Backend.Appender, request, position, startTime.Add(timeout), func(receipt event.Receipt, err error) {
		if err != nil {
			c.throttle.recordResult(err)
		}
		// A failure must stop the successors before they get the windows.
		pending.recordResult(index, receipt, err)
		c.releaseAppend(charge)
	})
	return nil
}

// recordFailure keeps the first failure.
func (p *pendingBatch) recordFailure(err error) {
	outcome := classifyError(err)
	p.run.update(func(run *kafkaproducer.Run) { run.RecordFailure(p.started, outcome) })
	select {
	case p.outcome <- err:
	default:
	}
}

func (p *pendingBatch) recordResult(index int, receipt event.Receipt, err error) {
	switch {
	case err == nil:
		p.receipts[index] = receipt
	case p.plan.IsSplit && errors.Is(err, problem.RequestIDConflict):
	case problem.IsAbandonedBatch(err):
		p.recordFailure(p.newFencedError())
		return
	default:
		p.recordFailure(problem.ConvertForUser(err, problem.OutcomeUnknown))
		return
	}
	if p.answeredCount.Add(1) == int64(len(p.receipts)) {
		p.outcome <- nil
	}
}
