package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// kafkajs repeats a whole Produce if one of its batches finds no memory, so every request must fit an idle member.
// A large one is therefore processed in parts. Each part frees its memory before the next starts, and one response answers all.
// Several such requests would make each other fail on every attempt, so they wait for memory instead of getting a refusal.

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
	if !pending.isSplit || addedBytes <= maxBytes {
		return nil
	}
	return fmt.Errorf("the batch of %d records with request IDs needs %d bytes of memory, and this gateway allows %d; send smaller batches, or raise its --memory-limit: %w",
		pending.recordCount, addedBytes, maxBytes, kerr.MessageTooLarge)
}

// estimateAddedBytes returns addedBytes with next in the part. It assumes that next is split if the preceding batch is.
func (p *pendingProduce) estimateAddedBytes(next *pendingBatch) int {
	if len(p.batches) > 0 && p.batches[len(p.batches)-1].isSplit {
		return p.addedBytes + next.recordCount*appendOverheadBytes
	}
	return p.addedBytes
}

// finishPart waits until the responder has the results of produce.batches, and then frees their memory.
func (c *connection) finishPart(ctx context.Context, produce *pendingProduce) error {
	received, batches, finished := produce.received, produce.batches, make(chan []batchResult, 1)
	c.queue <- pendingResponse{&request{key: kmsg.Produce, arrivalTime: received.arrivalTime}, func(ctx context.Context) (kmsg.Response, error) {
		c.memory.pin()
		defer c.memory.unpin()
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

// isInParts reports whether a refusal or an eviction would make the client repeat a request of several parts.
func (p *pendingProduce) isInParts() bool {
	return p.body.acks != 0 && (p.body.unreadBatches != nil || len(p.results) > 0)
}

// pinIfInParts prevents the eviction of such a request while it waits for the leader.
func (c *connection) pinIfInParts(produce *pendingProduce) (unpin func()) {
	if !produce.isInParts() {
		return func() {}
	}
	c.memory.pin()
	return c.memory.unpin
}

// prepareFirstBatch prepares the appends of remaining[0], unless it has failed, and returns the bytes that it has reserved for them.
// A request in parts waits for that memory, after it has freed that of its started batches.
func (c *connection) prepareFirstBatch(ctx context.Context, produce *pendingProduce, remaining []*pendingBatch) (addedBytes int, err error) {
	received, pending := produce.received, remaining[0]
	for pending.err == nil {
		previousBytes := received.reservedBytes
		pending.refusedBytes = 0
		if pending.err = c.prepareAppends(ctx, received, pending); pending.refusedBytes == 0 || !produce.isInParts() || time.Now().After(produce.memoryDeadline) {
			return received.reservedBytes - previousBytes, nil
		}
		pending.appends = nil
		if len(produce.batches) > 0 {
			if err := c.finishPart(ctx, produce); err != nil {
				return 0, err
			}
		}
		if c.memory.waitForCapacity(pending.refusedBytes, produce.memoryDeadline) {
			pending.err = nil
		}
		if err := c.renewDeadline(ctx, received, remaining); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// renewDeadline treats remaining, the batches that a finished part or a wait has delayed, as if they had just arrived.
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

// receiveAcknowledgedParts reads the batches of a large Produce without acks=0. It finishes all but the
// last part, which it leaves in produce.body. Each part has its own deadlines, as if it were a request.
func (c *connection) receiveAcknowledgedParts(ctx context.Context, produce *pendingProduce) error {
	recordPartArrival := func() error {
		produce.filter.deadline = time.Now().Add(registryTimeout)
		return c.recordArrival(produce.received)
	}
	decoder := produce.body.unreadBatches
	decoder.partBytes = c.memory.headroomBytes
	decoder.submitPart = func(produceRequest) error {
		if err := recordPartArrival(); err != nil {
			return err
		}
		if err := c.startBatches(ctx, produce); err != nil {
			return err
		}
		return cmp.Or(c.finishPart(ctx, produce), c.setReadTimeout(ctx, transferTimeout))
	}
	// The headroom is for the appends of the batches that are already decoded, on any connection.
	decoder.waitForMemory = func(byteCount int) error {
		if byteCount += c.memory.headroomBytes; c.memory.hasCapacity(byteCount) {
			return nil
		}
		if len(produce.body.batches) > 0 {
			if err := decoder.submitPart(*produce.body); err != nil {
				return err
			}
		}
		c.memory.waitForCapacity(byteCount, produce.memoryDeadline)
		return c.setReadTimeout(ctx, transferTimeout)
	}
	decoder.decodeBatches()
	return cmp.Or(decoder.err, recordPartArrival())
}
