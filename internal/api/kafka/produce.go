package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/service"
)

// errEmptyProduce closes the connection, because the response would have no field for an error. kafkajs sends
// such a request when it has two node IDs for one address, and takes any response for the success of its records.
var errEmptyProduce = errors.New("the Produce has no partitions")

// serveInitProducerID needs no coordination, because an ID has 63 random bits.
func (c *connection) serveInitProducerID(_ context.Context, received *request, body *kmsg.InitProducerIDRequest) kmsg.Response {
	err := received.authorizationError
	if isTransactional(body.TransactionalID) {
		err = errTransaction
	}
	if err != nil {
		return &kmsg.InitProducerIDResponse{ErrorCode: received.reportError(producerIDErrors, err), ProducerID: -1, ProducerEpoch: -1}
	}
	return &kmsg.InitProducerIDResponse{ProducerID: rand.Int64()}
}

func isTransactional(transactionalID *string) bool {
	return transactionalID != nil && *transactionalID != ""
}

func (c *connection) startProduce(ctx context.Context, received *request) (respondFunc, error) {
	body, filter := received.produce, c.newPartitionFilter(received)
	if received.produce = nil; len(body.batches) == 0 {
		return nil, errEmptyProduce
	}
	if err := c.evictRuns(); err != nil {
		return nil, err
	}
	acks, batches := body.acks, make([]*pendingBatch, len(body.batches))
	if acks == 0 {
		c.memory.pin()
		defer c.memory.unpin()
	}
	received.overlapBudget = lookupBudget{batchCount: len(batches)}
	var unlocated []*pendingBatch
	for i, produced := range body.batches {
		pending := &pendingBatch{producedBatch: produced, omitsAnswer: acks == 0}
		_, err := filter.admitPartition(ctx, produced.topic, produced.partition)
		// A refused batch joins its run too, so that its successors are refused.
		if batches[i], pending.err = pending, cmp.Or(err, c.checkProduce(body)); !errors.Is(err, errRepeatedPartition) {
			pending.err = cmp.Or(pending.err, c.joinRun(pending))
		}
		if pending.err == nil && pending.run.needsEntry(received.arrivalTime, c.getDeclaredRecordCount(pending)) {
			unlocated = append(unlocated, pending)
		}
	}
	// The appends' deadline starts before the epoch is checked, so that a pause after the check expires them.
	callConcurrently(unlocated, func(pending *pendingBatch) { pending.err = c.locateBatch(ctx, pending) })
	for _, pending := range batches {
		if pending.run != nil {
			c.startBatch(ctx, received, pending)
		}
		pending.encoded, pending.batch = nil, nil
	}
	return func(ctx context.Context) (kmsg.Response, error) {
		if acks == 0 {
			c.memory.pin()
			defer c.memory.unpin()
		}
		response, failure := c.finishProduce(ctx, received, batches)
		if acks == 0 {
			return nil, failure // A closed connection is the only error that such a producer can see.
		}
		return response, nil
	}, nil
}

// evictRuns keeps each run with a pending or failed batch, whose successors must not be acknowledged.
func (c *connection) evictRuns() error {
	if len(c.producerRuns) > maxPartitionsPerConnection {
		maps.DeleteFunc(c.producerRuns, func(_ runKey, run *producerRun) bool {
			return !run.isIdempotent() || run.answeredRecordCount.Load() == run.recordCount
		})
	}
	if len(c.producerRuns) > maxUnansweredRuns {
		return fmt.Errorf("%d partitions have pending or failed batches, and the limit is %d", len(c.producerRuns), maxUnansweredRuns)
	}
	return nil
}

func (s *server) checkProduce(body *produceRequest) error {
	switch {
	case isTransactional(body.transactionalID):
		return errTransaction
	case body.acks < -1 || body.acks > 1:
		return kerr.InvalidRequiredAcks
	case s.Role == service.RoleFollower:
		return kerr.NotLeaderForPartition
	}
	return nil
}

func (s *server) finishProduce(ctx context.Context, received *request, batches []*pendingBatch) (_ kmsg.Response, failure error) {
	s.awaitBatches(ctx, batches)
	response := kmsg.NewPtrProduceResponse()
	for i, pending := range batches {
		result := kmsg.NewProduceResponseTopicPartition()
		baseOffset, err := pending.getBaseOffset()
		if pending.run != nil {
			err = pending.run.recordAnswer(pending.recordCount, err)
		}
		if result.Partition, result.BaseOffset, result.LogStartOffset = pending.partition, baseOffset, 0; err == nil {
			s.metrics.CountProducedRecords(pending.topic, pending.recordCount)
		} else {
			failure, result.BaseOffset, result.ErrorCode, result.ErrorMessage = err, -1, received.reportError(produceErrors, err), getErrorMessage(err)
		}
		if conflicts, isConflict := errors.AsType[*conflictError](err); isConflict {
			result.ErrorRecords = conflicts.records
		}
		if i == 0 || batches[i-1].topic != pending.topic {
			response.Topics = append(response.Topics, kmsg.ProduceResponseTopic{Topic: pending.topic})
		}
		topic := &response.Topics[len(response.Topics)-1]
		topic.Partitions = append(topic.Partitions, result)
	}
	return response, failure
}
