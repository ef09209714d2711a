package kafkaapi

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/service"
)

// maxProduceEntries bounds the topics and partitions of a Produce together.
const maxProduceEntries = 256

// serveInitProducerID needs no coordination, because an ID has 63 random bits.
func (c *connection) serveInitProducerID(_ context.Context, received *request, body *kmsg.InitProducerIDRequest) kmsg.Response {
	err := received.denial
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
	result.BaseOffset, result.ErrorCode, result.ErrorMessage = -1, produceErrors.getCode(err), getMessage(err)
}

// decodeProduce differs from kmsg's decoder in two ways. It allocates nothing for the counts that
// a request claims, which could take 250 MB. And it accepts a body that ends within a batch, so
// that an oversized request gets an answer.
//
//	[transactional ID, from version 3] | acks i16 | timeout i32 | count i32 | (topic | count i32 | (partition i32 | length i32 | batch)...)...
func decodeProduce(received *request) (*kmsg.ProduceRequest, error) {
	reader, body, entryCount := kbin.Reader{Src: received.body}, kmsg.NewPtrProduceRequest(), 0
	if received.version >= 3 {
		body.TransactionID = reader.NullableString()
	}
	body.Acks, body.TimeoutMillis = reader.Int16(), reader.Int32()
	for range reader.ArrayLen() {
		topic := kmsg.ProduceRequestTopic{Topic: reader.String()}
		partitionCount := max(int(reader.ArrayLen()), 0)
		if entryCount += 1 + partitionCount; entryCount > maxProduceEntries {
			return nil, fmt.Errorf("the Produce has over %d topics and partitions", maxProduceEntries)
		}
		for range partitionCount {
			partition, length := reader.Int32(), max(int(reader.Int32()), 0)
			records := reader.Span(min(length, len(reader.Src)))
			if topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: partition, Records: records}); len(records) < length {
				body.Topics = append(body.Topics, topic)
				return body, nil
			}
		}
		body.Topics = append(body.Topics, topic)
	}
	return body, reader.Complete()
}
