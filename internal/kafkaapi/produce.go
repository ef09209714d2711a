package kafkaapi

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/service"
)

// serveInitProducerID needs no coordination, because an ID has 63 random bits.
func (c *connection) serveInitProducerID(_ context.Context, received *request, body *kmsg.InitProducerIDRequest) kmsg.Response {
	err := received.authorizationError
	if isTransactional(body.TransactionalID) {
		err = errTransaction
	}
	if err != nil {
		return &kmsg.InitProducerIDResponse{ErrorCode: producerIDErrors.getCode(err), ProducerID: -1, ProducerEpoch: -1}
	}
	return &kmsg.InitProducerIDResponse{ProducerID: rand.Int64()}
}

func isTransactional(transactionalID *string) bool {
	return transactionalID != nil && *transactionalID != ""
}

func (c *connection) startProduce(ctx context.Context, received *request) (respondFunc, error) {
	body, err := decodeProduce(received)
	if err != nil {
		return nil, err
	}
	received.body = nil
	response, acks := kmsg.NewPtrProduceResponse(), body.Acks
	var filter partitionFilter
	var pending *pendingBatch
	var pendingResult *kmsg.ProduceResponseTopicPartition
	var failure error
	for _, topic := range body.Topics {
		results := slices.Repeat([]kmsg.ProduceResponseTopicPartition{kmsg.NewProduceResponseTopicPartition()}, len(topic.Partitions))
		for i, partition := range topic.Partitions {
			results[i].Partition = partition.Partition
			if err := cmp.Or(filter.admitPartition(received, topic.Topic, partition.Partition), c.checkProduce(body)); err != nil {
				failure = err
				setProduceError(&results[i], err)
			} else {
				pending, pendingResult = c.startBatch(ctx, received, partition.Records), &results[i]
			}
		}
		response.Topics = append(response.Topics, kmsg.ProduceResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	return func(ctx context.Context) (kmsg.Response, error) {
		if pending != nil {
			offset, err := c.finishBatch(ctx, pending)
			if pendingResult.BaseOffset, pendingResult.LogStartOffset = int64(offset), 0; err != nil {
				failure = err
				setProduceError(pendingResult, err)
			}
		}
		if acks == 0 {
			return nil, failure // A closed connection is the only error that such a producer can see.
		}
		return response, nil
	}, nil
}

func (s *server) checkProduce(body *kmsg.ProduceRequest) error {
	switch {
	case isTransactional(body.TransactionID):
		return errTransaction
	case body.Acks < -1 || body.Acks > 1:
		return kerr.InvalidRequiredAcks
	case s.Role == service.RoleFollower:
		return kerr.NotLeaderForPartition
	}
	return nil
}

func setProduceError(result *kmsg.ProduceResponseTopicPartition, err error) {
	result.BaseOffset, result.ErrorCode, result.ErrorMessage = -1, produceErrors.getCode(err), getErrorMessage(err)
}
