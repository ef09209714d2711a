package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/budget"
)

// kafkajs repeats a whole Produce if one of its batches finds no memory, so every request must fit an idle member.
// A large one is therefore processed in parts. Each part frees its memory before the next starts, and one response answers all.
//
// A request that finds no memory finishes its part, and then waits. Two rules keep the waiters from deadlocking:
//  1. A batch is read only while connectionMemory.headroomBytes stay free, and a request that waits for that holds no batch.
//  2. A request that holds batches waits only for appends that fit that headroom, and holds no appends meanwhile.

// The shares are multiples of connectionMemory.headroomBytes. The last of the headroomDivisor shares stays free for the response and for other clients.
const (
	// maxBufferedShares bounds a request that is read whole before its first batch starts.
	maxBufferedShares = 2
	// maxBatchShares bounds what the appends of one batch add to its encoded size.
	maxBatchShares = headroomDivisor - maxBufferedShares - 1
	// conflictRecordBytes is charged for each of conflictError.records until the response.
	conflictRecordBytes = 32
	// minRenewalInterval keeps fast parts from reading the producer's entries for all later batches again.
	minRenewalInterval = 500 * time.Millisecond
)

// checkAddedBytes gives a final error to a split batch that this member may be unable to hold even when it is idle.
func (c *connection) checkAddedBytes(pending *pendingBatch, addedBytes int) error {
	// A refusal would lose the records of a producer with acks=0, whose large batches start alone.
	maxBytes := maxBatchShares * c.memory.headroomBytes
	if pending.omitsAnswer {
		maxBytes = headroomDivisor*c.memory.headroomBytes - len(pending.encoded)
	}
	if !pending.plan.IsSplit || addedBytes <= maxBytes {
		return nil
	}
	return fmt.Errorf("the batch of %d records with request IDs needs %d bytes of memory, and this gateway allows %d; send smaller batches, or raise its --memory-limit: %w",
		pending.recordCount, addedBytes, maxBytes, kerr.MessageTooLarge)
}

// estimateAddedBytes returns addedBytes with next in the part. It assumes that next is split if the preceding batch is.
func (p *pendingProduce) estimateAddedBytes(next *pendingBatch) int {
	if len(p.batches) > 0 && p.batches[len(p.batches)-1].plan.IsSplit {
		return p.addedBytes + next.recordCount*appendOverheadBytes
	}
	return p.addedBytes
}

// prepareBatch sets the appends or the error of remaining[0], the first batch that has not started. Its own error closes the connection.
func (c *connection) prepareBatch(ctx context.Context, produce *pendingProduce, remaining []*pendingBatch) error {
	received, pending := produce.received, remaining[0]
	if !pending.omitsAnswer && produce.estimateAddedBytes(pending) > c.memory.headroomBytes {
		if err := c.finishPart(ctx, produce); err != nil {
			return err
		}
		if err := c.renewDeadline(ctx, received, remaining); err != nil {
			return err
		}
	}
	if pending.err != nil {
		return nil
	}
	pending.err = c.prepareAppends(ctx, received, pending)
	if pending.err == nil && pending.quirks.has(quirkRebuildsRetries) && pending.plan.MaxOverlapCount > 0 && c.isProducerWaiting(produce) {
		// The lookups of many producers wait for each other, and must not make only the later batches of a request expire.
		return c.renewDeadline(ctx, received, remaining)
	}
	missingBytes := pending.getMissingBytes()
	// A batch with acks=0 that exceeds the headroom is alone in its request.
	if !errors.Is(pending.err, budget.ErrMemoryExhausted) || missingBytes <= 0 || missingBytes > c.memory.headroomBytes && !pending.omitsAnswer {
		return nil
	}
	if !pending.omitsAnswer && len(produce.batches) > 0 {
		if err := c.finishPart(ctx, produce); err != nil {
			return err
		}
	}
	if pending.err = received.awaitMemory(&c.memory, missingBytes, 0); pending.err != nil {
		return nil
	}
	pending.addedBytes = missingBytes
	if err := c.renewDeadline(ctx, received, remaining); err != nil || pending.err != nil {
		return err
	}
	pending.err = c.prepareAppends(ctx, received, pending)
	return nil
}

// finishPart waits until the responder has the results of produce.batches, and then frees their memory.
func (c *connection) finishPart(ctx context.Context, produce *pendingProduce) error {
	received, batches, finished := produce.received, produce.batches, make(chan []batchResult, 1)
	c.queue <- pendingResponse{&request{key: kmsg.Produce, arrivalTime: received.arrivalTime}, func(ctx context.Context) (kmsg.Response, error) {
		finished <- c.finishBatches(ctx, batches)
		return nil, nil
	}}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case results := <-finished:
		freedBytes := produce.encodedBytes + produce.addedBytes
		for _, result := range results {
			if conflicts, isConflict := errors.AsType[*conflictError](result.err); isConflict {
				freedBytes -= len(conflicts.records) * conflictRecordBytes
			}
		}
		c.memory.release(freedBytes)
		received.reservedBytes -= freedBytes
		produce.results, produce.batches, produce.encodedBytes, produce.addedBytes = append(produce.results, results...), nil, 0, 0
		return nil
	}
}

// renewDeadline treats remaining, the batches that a finished part has delayed, as if they had just arrived.
func (c *connection) renewDeadline(ctx context.Context, received *request, remaining []*pendingBatch) error {
	if time.Since(received.arrivalTime) < minRenewalInterval {
		return nil
	}
	if err := c.recordArrival(received); err != nil {
		return err
	}
	c.locateBatches(ctx, received, remaining)
	return nil
}

// isProducerWaiting is false if the client may have given the request up.
func (c *connection) isProducerWaiting(produce *pendingProduce) bool {
	return time.Since(produce.startTime) < produce.body.timeout && !c.pauses.getLastPauseEnd(time.Now()).After(produce.startTime)
}

// receiveAcknowledgedParts reads the batches of a Produce above maxPartBytes without acks=0. It finishes all but the
// last part, which it leaves in produce.body. Each part has its own deadlines, as if it were a request.
func (c *connection) receiveAcknowledgedParts(ctx context.Context, produce *pendingProduce) error {
	recordPartArrival := func() error {
		produce.filter.deadline = time.Now().Add(registryTimeout)
		return c.recordArrival(produce.received)
	}
	decoder := produce.body.unreadBatches
	decoder.partBytes, decoder.recordProgress = maxProduceBytes, c.memory.renewReservation
	if decoder.remainingBytes > maxBufferedShares*c.memory.headroomBytes {
		decoder.partBytes = c.memory.headroomBytes
	}
	decoder.restartTimeout = func() error { return c.setReadTimeout(ctx, transferTimeout) }
	decoder.submitPart = func(produceRequest) error {
		if err := recordPartArrival(); err != nil {
			return err
		}
		if err := c.startBatches(ctx, produce); err != nil {
			return err
		}
		return cmp.Or(c.finishPart(ctx, produce), decoder.restartTimeout())
	}
	decoder.decodeBatches()
	return cmp.Or(decoder.err, recordPartArrival())
}
