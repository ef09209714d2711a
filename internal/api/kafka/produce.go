package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/memory/ballast"
	"github.com/quorlog/quorlog/internal/base/service"
)

// produceGarbageBytes is what a Produce allocates besides its batches and their appends. See BenchmarkSmallProduce.
const produceGarbageBytes = 2 << 10

// errEmptyProduce closes the connection, because the response would have no field for an error. kafkajs sends
// such a request when it has two node IDs for one address, and takes any response for the success of its records.
var errEmptyProduce = errors.New("the Produce has no partitions")

// serveInitProducerID needs no coordination, because an ID has 63 random bits.
func (c *connection) serveInitProducerID(_ context.Context, received *request, body *kmsg.InitProducerIDRequest) kmsg.Response {
	err := received.authorizationError
	if body.TransactionalID != nil && *body.TransactionalID != "" {
		err = newTransactionError(received.quirks)
	}
	if err != nil {
		return &kmsg.InitProducerIDResponse{ErrorCode: received.reportError(producerIDErrors, err), ProducerID: -1, ProducerEpoch: -1}
	}
	return &kmsg.InitProducerIDResponse{ProducerID: rand.Int64()}
}

// pendingProduce belongs to the receiver until its last part is queued.
type pendingProduce struct {
	received *request
	body     *produceRequest
	filter   partitionFilter
	// startTime is the request's first arrivalTime.
	startTime time.Time
	// results answers the batches of the finished parts.
	results []batchResult
	// batches is the current part. Its appends take addedBytes of received.reservedBytes beyond its encodedBytes.
	batches                  []*pendingBatch
	encodedBytes, addedBytes int
	// unwrapError is the first error of unwrapProducer.
	unwrapError error
}

// batchResult refers to no record of its batch.
type batchResult struct {
	runKey
	baseOffset int64
	err        error
}

func (c *connection) startProduce(ctx context.Context, received *request) (respondFunc, error) {
	produce := &pendingProduce{received: received, body: received.produce, filter: *c.newPartitionFilter(received), startTime: received.arrivalTime}
	received.produce = nil
	acks := produce.body.acks
	if acks != 0 && produce.body.unreadBatches != nil {
		if err := c.receiveAcknowledgedParts(ctx, produce); err != nil {
			return nil, err
		}
	}
	if err := c.startBatches(ctx, produce); err != nil {
		return nil, err
	}
	if acks != 0 {
		received.awaitedBatches = produce.batches
	}
	return func(ctx context.Context) (kmsg.Response, error) {
		results := c.finishBatches(ctx, produce.batches)
		if len(produce.results) > 0 {
			results = append(produce.results, results...)
		}
		response, failure := buildProduceResponse(received, results)
		if acks == 0 {
			for _, pending := range produce.batches {
				c.metadataDelay.recordTopic(pending.topic)
			}
			return nil, failure // A closed connection is the only error that such a producer can see.
		}
		if millis := c.throttle.takeMillis(); !received.quirks.has(quirkStallsAfterThrottle) {
			response.ThrottleMillis = millis
		}
		return response, nil
	}, nil
}

// startBatches takes the decoded batches from produce.body.
func (c *connection) startBatches(ctx context.Context, produce *pendingProduce) error {
	received, body := produce.received, produce.body
	if len(body.batches) == 0 {
		return errEmptyProduce
	}
	isSplitDelayed, pauseError := c.checkPausedProduce(received, body)
	charge, err := c.waitForQuota(ctx, produce)
	if err != nil {
		return err
	}
	defer c.settleCharge(&charge)
	c.memory.pin()
	defer c.memory.unpin()
	if err := c.runs.evictRuns(&c.memory); err != nil {
		return err
	}
	batches := make([]*pendingBatch, len(body.batches))
	received.overlapBudget = lookupBudget{batchCount: len(batches)}
	for i, produced := range body.batches {
		pending := &pendingBatch{producedBatch: produced, omitsAnswer: body.acks == 0, startTime: produce.startTime, quirks: c.client.quirks}
		selected, err := produce.filter.admitPartition(ctx, produced.topic, produced.partition)
		err = cmp.Or(err, checkBatchBytes(selected.topic, len(produced.encoded)))
		batches[i], pending.err = pending, cmp.Or(err, c.checkProduce(body), charge.refusal)
		// A refused batch joins its run too, so that its successors are refused.
		if !errors.Is(err, errRepeatedPartition) {
			pending.err = cmp.Or(pending.err, c.joinRun(ctx, produce, pending))
		}
		// A producer without idempotence may not retry, so it stays until the connection closes.
		if pending.err == nil && pending.batch.Header.ProducerID >= 0 && !pending.omitsAnswer {
			pending.err, pending.isSplitDelayed = cmp.Or(c.checkHandover(), pauseError), isSplitDelayed
		}
	}
	body.batches = nil
	if c.Backend.Resources.ClientMemory.Limit >= budget.DefaultClientBytes {
		// The ballast counts toward the heap's limit, so a small member would collect more often with it.
		ballast.ObserveBytes(2*received.reservedBytes + produceGarbageBytes)
	}
	c.locateBatches(ctx, received, batches)
	for i, pending := range batches {
		if err := c.prepareBatch(ctx, produce, batches[i:]); err != nil {
			return err
		}
		if pending.run != nil {
			c.startBatch(ctx, produce, pending)
			charge.deductBatch(pending)
		}
		produce.batches, batches[i] = append(produce.batches, pending), nil
		produce.encodedBytes, produce.addedBytes = produce.encodedBytes+len(pending.encoded), produce.addedBytes+pending.addedBytes
		pending.encoded, pending.batch = nil, kafkarecord.Batch{}
	}
	return nil
}

func (s *server) checkProduce(body *produceRequest) error {
	switch {
	case body.transactionalID != "":
		return newTransactionError(0)
	case body.acks < -1 || body.acks > 1:
		return kerr.InvalidRequiredAcks
	case s.Role == service.RoleFollower:
		return kerr.NotLeaderForPartition
	}
	return nil
}

func buildProduceResponse(received *request, results []batchResult) (_ *kmsg.ProduceResponse, failure error) {
	response := kmsg.NewPtrProduceResponse()
	for i, finished := range results {
		result, err := kmsg.NewProduceResponseTopicPartition(), finished.err
		if result.Partition, result.BaseOffset, result.LogStartOffset = finished.index, finished.baseOffset, 0; err != nil {
			failure, result.BaseOffset, result.ErrorCode, result.ErrorMessage = err, -1, received.reportError(produceErrors, err), getErrorMessage(err)
		}
		if conflicts, isConflict := errors.AsType[*conflictError](err); isConflict {
			result.ErrorRecords = conflicts.records
		}
		if i == 0 || results[i-1].topic != finished.topic {
			response.Topics = append(response.Topics, kmsg.ProduceResponseTopic{Topic: finished.topic})
		}
		topic := &response.Topics[len(response.Topics)-1]
		topic.Partitions = append(topic.Partitions, result)
	}
	return response, failure
}
