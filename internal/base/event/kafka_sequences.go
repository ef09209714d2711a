package event

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// KafkaBatchIDPrefix ends with the version of the request IDs' format. A running producer's next batch
// names an ID that an earlier release may have stored, so a new version must still find those.
const KafkaBatchIDPrefix = KafkaIDPrefix + "v1/"

// A Kafka epoch has 15 bits, which leaves kafkaSequenceBits for the sequences of each.
const (
	kafkaEpochBits    = 15
	kafkaSequenceBits = 63 - kafkaEpochBits
)

// KafkaSequences locates a batch among the records of an idempotent Kafka producer.
type KafkaSequences struct {
	// ProducerKey is a hash of the producer's ID and partition.
	ProducerKey uint64
	// First and End bound the batch's sequences. End is the first of the next batch.
	// Their high bits are the epoch, so that the batches of all epochs have one order.
	First, End int64
}

// IsFirstOfEpoch is true for a batch without a predecessor.
func (s KafkaSequences) IsFirstOfEpoch() bool { return s.First%(1<<kafkaSequenceBits) == 0 }

// IsFencedBy reports whether end, the End of a batch with the same ProducerKey, is in a later epoch.
func (s KafkaSequences) IsFencedBy(end int64) bool {
	return end>>kafkaSequenceBits > s.End>>kafkaSequenceBits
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
	producerID, afterID, _ := strings.Cut(fields[:separatorIndex], "/")
	epochText, partition, _ := strings.Cut(afterID, "/")
	epoch, epochErr := strconv.ParseUint(epochText, 10, kafkaEpochBits)
	last, lastErr := strconv.ParseUint(fields[separatorIndex+1:], 10, kafkaSequenceBits-1)
	end, producerKey := int64(epoch<<kafkaSequenceBits+last+1), xxh3.HashStringSeed(partition, xxh3.HashString(producerID))
	return KafkaSequences{ProducerKey: producerKey, First: end - int64(eventCount), End: end}, epochErr == nil && lastErr == nil
}
