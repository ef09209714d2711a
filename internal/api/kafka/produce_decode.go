package kafkaapi

import (
	"cmp"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/budget"
)

// produceRequest is the body of a Produce.
type produceRequest struct {
	transactionalID string
	acks            int16
	timeout         time.Duration
	batches         []producedBatch
	// unreadBatches is set with acks=0 and for a request that may need parts, for which decodeRequest reads only the fields before the topics.
	unreadBatches *produceDecoder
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
	received   *request
	memory     *connectionMemory
	body       produceRequest
	topicCount int
	// submitPart, unless nil, takes the decoded batches before the request's reservation exceeds keptBytes by partBytes.
	submitPart func(part produceRequest) error
	partBytes  int
	// lastString is the last result of readString on this connection, which is usually the next topic too.
	lastString string
	// keptBytes is what the results of earlier parts take.
	keptBytes int
	// restartTimeout, unless nil, follows each reservation with acks=0 and each wait, so that transferTimeout excludes the member's waits.
	restartTimeout func() error
}

func (d *produceDecoder) decodeRequest() *produceRequest {
	d.readFields(func(fields *kbin.Reader) {
		if d.received.version >= 3 {
			d.body.transactionalID = d.readString(fields)
		}
		d.body.acks, d.body.timeout, d.topicCount = fields.Int16(), time.Duration(fields.Int32())*time.Millisecond, d.received.readLength(fields)
	})
	d.memory.waitsForCapacity.Store(d.body.acks == 0)
	d.received.memoryTimeout = getMemoryTimeout(d.body.acks, d.body.timeout)
	if d.body.acks == 0 || d.remainingBytes > min(maxPartBytes, maxBufferedShares*d.memory.headroomBytes) {
		d.body.unreadBatches = d
	} else {
		d.decodeBatches()
	}
	return &d.body
}

func (d *produceDecoder) decodeBatches() {
	for entryCount := 0; d.topicCount > 0 && d.err == nil; d.topicCount-- {
		var topic string
		var partitionCount int
		d.readFields(func(fields *kbin.Reader) { topic, partitionCount = d.readString(fields), d.received.readLength(fields) })
		entryCount += 1 + partitionCount
		if d.err = cmp.Or(d.err, d.memory.checkRequestShare(entryCount, entryCount*appendOverheadBytes)); d.err == nil {
			err := d.reserveMemory(len(topic) + partitionCount*appendOverheadBytes)
			d.err = cmp.Or(d.err, err)
		}
		for ; partitionCount > 0 && d.err == nil; partitionCount-- {
			d.decodeBatch(topic)
		}
		d.skipTags()
	}
	d.discardBytes(d.remainingBytes)
}

func (d *produceDecoder) decodeBatch(topic string) {
	batch, length := producedBatch{topic: topic}, 0
	d.readFields(func(fields *kbin.Reader) { batch.partition, length = fields.Int32(), d.received.readLength(fields) })
	keptLength := min(length, kafkarecord.HeaderBytes)
	if d.received.reservedBytes+length > d.keptBytes+d.partBytes {
		d.endPart()
	}
	if d.err == nil && length <= kafkarecord.MaxBatchBytes {
		if batch.memoryError = d.reserveMemory(length); batch.memoryError == nil {
			keptLength = length
		}
	}
	batch.encoded = d.readBytes(keptLength)
	d.discardBytes(length - keptLength)
	d.skipTags()
	d.body.batches = append(d.body.batches, batch)
}

// endPart does nothing for a request that is too small for parts.
func (d *produceDecoder) endPart() {
	if d.err == nil && d.submitPart != nil && len(d.body.batches) > 0 {
		d.err, d.body.batches = d.submitPart(d.body), nil
		d.keptBytes = d.received.reservedBytes
	}
}

// reserveMemory waits for memory that is in use, and reads nothing meanwhile.
func (d *produceDecoder) reserveMemory(byteCount int) error {
	headroomBytes := 0
	if byteCount >= budget.UnreservedBytes {
		headroomBytes = d.memory.headroomBytes
	}
	if d.body.acks != 0 {
		if d.received.reserveSpareMemory(d.memory, byteCount, headroomBytes) == nil {
			return nil
		}
		if d.endPart(); d.err != nil {
			return d.err
		}
	}
	err := d.received.awaitMemory(d.memory, byteCount, headroomBytes)
	if err != nil && d.body.acks != 0 {
		// The request waits no more, so it needs no headroom.
		err = d.received.reserveSpareMemory(d.memory, byteCount, 0)
	}
	if d.restartTimeout != nil {
		d.err = cmp.Or(d.err, d.restartTimeout())
	}
	return err
}

// readString returns "" for null.
func (d *produceDecoder) readString(fields *kbin.Reader) string {
	text := fields.Span(d.received.readStringLength(fields))
	if len(text) == 0 {
		return ""
	}
	if string(text) != d.lastString {
		d.lastString = string(text)
	}
	return d.lastString
}

func (d *produceDecoder) skipTags() {
	if d.received.isFlexible {
		d.readFields(func(fields *kbin.Reader) { kmsg.SkipTags(fields) })
	}
}
