package event

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// KafkaBatchIDPrefix ends with the version of the request IDs' format. A running producer's next batch
// names an ID that an earlier release may have stored, so a new version must still find those.
const KafkaBatchIDPrefix = KafkaIDPrefix + "v1/"

// KafkaSequences locates a batch among the records of an idempotent Kafka producer.
type KafkaSequences struct {
	// ProducerKey is a hash of the producer's ID, epoch and partition.
	ProducerKey uint64
	// First and End bound the batch's sequences. End is the first of the next batch.
	First, End int64
}

// ParseKafkaSequences accepts only the request IDs of whole batches of idempotent producers, which follow KafkaBatchIDPrefix with:
//
//	PRODUCER_ID/EPOCH/LAST_SEQUENCE
//	PRODUCER_ID/EPOCH/TOPIC_HASH-PARTITION/LAST_SEQUENCE
func ParseKafkaSequences[Text string | []byte](requestID Text, eventCount int) (_ KafkaSequences, isBatch bool) {
	const prefixBytes = len(KafkaBatchIDPrefix)
	if len(requestID) < prefixBytes || string(requestID[:prefixBytes]) != KafkaBatchIDPrefix {
		return KafkaSequences{}, false
	}
	fields := string(requestID[prefixBytes:])
	if separatorCount := strings.Count(fields, "/"); separatorCount != 2+strings.Count(fields, "-") {
		return KafkaSequences{}, false
	}
	separatorIndex := strings.LastIndexByte(fields, '/')
	last, err := strconv.ParseInt(fields[separatorIndex+1:], 10, 64)
	return KafkaSequences{ProducerKey: xxh3.HashString(fields[:separatorIndex]), First: last + 1 - int64(eventCount), End: last + 1}, err == nil
}
