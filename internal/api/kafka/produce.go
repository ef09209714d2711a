package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/service"
)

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
	if received.produce = nil; len(c.producerRuns) > maxPartitionsPerConnection {
		clear(c.producerRuns)
	}
	acks, batches := body.acks, make([]*pendingBatch, len(body.batches))
	var unlocated []*pendingBatch
	for i, produced := range body.batches {
		pending := &pendingBatch{producedBatch: produced}
		selected, err := filter.admitPartition(ctx, produced.topic, produced.partition)
		if batches[i], pending.err = pending, cmp.Or(err, c.checkProduce(body)); pending.err == nil {
			pending.err = c.joinRun(pending, selected)
		}
		if pending.err == nil && pending.run.needsEntry(received.arrivalTime) {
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
		response, failure := c.finishProduce(ctx, received, batches)
		if acks == 0 {
			return nil, failure // A closed connection is the only error that such a producer can see.
		}
		return response, nil
	}, nil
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
