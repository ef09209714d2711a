package kafkaapi

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// maxProduceEntries bounds the topics and partitions of a Produce together.
const maxProduceEntries = 256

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
