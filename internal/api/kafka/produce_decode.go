package kafkaapi

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
)

// produceRequest is the body of a Produce.
type produceRequest struct {
	transactionalID *string
	acks            int16
	batches         []producedBatch
}

type producedBatch struct {
	topic     string
	partition int32
	// encoded is only the header of a batch that exceeds kafkarecord.MaxBatchBytes, or has a memoryError.
	encoded     []byte
	memoryError error
}

// produceDecoder reads a Produce from the socket one batch at a time, which kmsg cannot. Clients put
// up to 100 MB in one request, and a batch that is too large or finds no memory must get an answer.
//
//	[transactional ID, from version 3] | acks i16 | timeout i32 | count | (topic | count | (partition i32 | length | batch | tags)... | tags)... | tags
//
// Counts and lengths are i32, and there are no tags, until a flexible version has them as uvarints plus 1.
type produceDecoder struct {
	*frameReader
	received *request
	memory   *connectionMemory
	body     produceRequest
}

func (d *produceDecoder) decodeRequest() *produceRequest {
	var topicCount, entryCount int
	d.readFields(func(fields *kbin.Reader) {
		if d.received.version >= 3 {
			d.body.transactionalID = new(d.readString(fields))
		}
		d.body.acks, _, topicCount = fields.Int16(), fields.Int32(), d.readLength(fields)
	})
	for ; topicCount > 0 && d.err == nil; topicCount-- {
		var topic string
		var partitionCount int
		d.readFields(func(fields *kbin.Reader) { topic, partitionCount = d.readString(fields), d.readLength(fields) })
		if entryCount += 1 + partitionCount; entryCount > maxProduceEntries {
			d.err = fmt.Errorf("the Produce has over %d topics and partitions", maxProduceEntries)
		} else if d.err == nil {
			d.err = d.received.reserveMemory(d.memory, len(topic)+partitionCount*appendOverheadBytes)
		}
		for ; partitionCount > 0 && d.err == nil; partitionCount-- {
			d.decodeBatch(topic)
		}
		d.skipTags()
	}
	d.discardBytes(d.remainingBytes)
	return &d.body
}

func (d *produceDecoder) decodeBatch(topic string) {
	batch, length := producedBatch{topic: topic}, 0
	d.readFields(func(fields *kbin.Reader) { batch.partition, length = fields.Int32(), d.readLength(fields) })
	keptLength := min(length, kafkarecord.HeaderBytes)
	if length <= kafkarecord.MaxBatchBytes {
		if batch.memoryError = d.received.reserveMemory(d.memory, length); batch.memoryError == nil {
			keptLength = length
		}
	}
	batch.encoded = d.readBytes(keptLength)
	d.discardBytes(length - keptLength)
	d.skipTags()
	d.body.batches = append(d.body.batches, batch)
}

// readLength returns 0 for null.
func (d *produceDecoder) readLength(fields *kbin.Reader) int {
	if d.received.isFlexible {
		return max(int(fields.Uvarint())-1, 0)
	}
	return max(int(fields.Int32()), 0)
}

// readString returns "" for null.
func (d *produceDecoder) readString(fields *kbin.Reader) string {
	if d.received.isFlexible {
		return string(fields.Span(d.readLength(fields)))
	}
	return string(fields.Span(max(int(fields.Int16()), 0)))
}

func (d *produceDecoder) skipTags() {
	if d.received.isFlexible {
		d.readFields(func(fields *kbin.Reader) { kmsg.SkipTags(fields) })
	}
}
