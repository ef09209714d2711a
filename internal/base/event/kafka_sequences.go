package event

import (
	"slices"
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

// GetEpochStart returns the First of the first batch of this batch's epoch.
func (s KafkaSequences) GetEpochStart() int64 { return s.End >> kafkaSequenceBits << kafkaSequenceBits }

// GetKafkaEpochStart returns the KafkaSequences.First of the first batch of epoch.
func GetKafkaEpochStart(epoch int16) int64 { return int64(epoch) << kafkaSequenceBits }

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
	sequences, isValid := parseKafkaProducer(fields[:separatorIndex])
	last, err := strconv.ParseUint(fields[separatorIndex+1:], 10, kafkaSequenceBits-1)
	sequences.End += int64(last) + 1
	sequences.First = sequences.End - int64(eventCount)
	return sequences, isValid && err == nil
}

// kafkaBatchStartSuffix follows the sequence of FormatKafkaBatchStart, which thus is no batch's request ID.
const kafkaBatchStartSuffix = "+"

// FormatKafkaBatchStart adds the first sequence of a record's batch to epoch, which ParseKafkaEpoch accepts. As Append.After it needs feature level 5.
func FormatKafkaBatchStart(epoch string, firstSequence int64) string {
	return epoch + strconv.FormatInt(firstSequence, 10) + kafkaBatchStartSuffix
}

// IsKafkaBatchStart takes a text that ParseKafkaEpoch accepts, and reports whether FormatKafkaBatchStart has returned it.
func IsKafkaBatchStart(after string) bool { return strings.HasSuffix(after, kafkaBatchStartSuffix) }

// ParseKafkaEpoch accepts such a request ID without its LAST_SEQUENCE, and returns the empty range at the start of that epoch, or at the sequence of FormatKafkaBatchStart.
// From feature level 4 it is the Append.After of a record whose own request ID names no producer. It then names no predecessor.
func ParseKafkaEpoch(after string) (_ KafkaSequences, isEpoch bool) {
	fields, hasPrefix := strings.CutPrefix(after, KafkaBatchIDPrefix)
	separatorIndex := strings.LastIndexByte(fields, '/')
	if !hasPrefix || separatorIndex < 0 {
		return KafkaSequences{}, false
	}
	digits, isBatchStart := strings.CutSuffix(fields[separatorIndex+1:], kafkaBatchStartSuffix)
	if !isBatchStart && digits != "" {
		return KafkaSequences{}, false
	}
	sequences, isValid := parseKafkaProducer(fields[:separatorIndex])
	if !isBatchStart {
		return sequences, isValid
	}
	first, err := strconv.ParseUint(digits, 10, kafkaSequenceBits-1)
	sequences.First += int64(first)
	sequences.End = sequences.First
	return sequences, isValid && err == nil
}

// GetKafkaProducerName returns PRODUCER_ID[/TOPIC_HASH-PARTITION] of a text that ParseKafkaSequences or ParseKafkaEpoch accepts.
func GetKafkaProducerName(text string) string {
	fields := strings.Split(text[len(KafkaBatchIDPrefix):strings.LastIndexByte(text, '/')], "/")
	return strings.Join(slices.Delete(fields, 1, 2), "/")
}

// parseKafkaProducer takes the fields before LAST_SEQUENCE.
func parseKafkaProducer(fields string) (epochStart KafkaSequences, isValid bool) {
	producerID, afterID, _ := strings.Cut(fields, "/")
	epochText, partition, _ := strings.Cut(afterID, "/")
	epoch, err := strconv.ParseUint(epochText, 10, kafkaEpochBits)
	start := GetKafkaEpochStart(int16(epoch))
	return KafkaSequences{ProducerKey: xxh3.HashStringSeed(partition, xxh3.HashString(producerID)), First: start, End: start}, err == nil
}

// GetKafkaPredecessorID returns the request ID of the batch that precedes the one with requestID in its epoch, or "" if there is none.
func GetKafkaPredecessorID(requestID string, eventCount int) string {
	sequences, isBatch := ParseKafkaSequences(requestID, eventCount)
	first := sequences.First - sequences.GetEpochStart()
	if !isBatch || first <= 0 {
		return ""
	}
	return requestID[:strings.LastIndexByte(requestID, '/')+1] + strconv.FormatInt(first-1, 10)
}

// MaxKafkaRangeCount bounds the request IDs that one result of FormatKafkaRange stands for.
const MaxKafkaRangeCount = 64

const kafkaRangeSeparator = "*"

// FormatKafkaRange stands for the request IDs of count batches: firstID, and those with the next last sequences.
// From feature level 5, its lookup finds the first of them that is stored.
func FormatKafkaRange(firstID string, count int) string {
	return firstID + kafkaRangeSeparator + strconv.Itoa(count)
}

// ExpandKafkaRange returns the request IDs of a result of FormatKafkaRange, and otherwise only requestID.
func ExpandKafkaRange(requestID string) []string {
	firstID, countText, _ := strings.Cut(requestID, kafkaRangeSeparator)
	count, err := strconv.Atoi(countText)
	sequences, isBatch := ParseKafkaSequences(firstID, 1)
	if !isBatch || err != nil || count < 1 || count > MaxKafkaRangeCount {
		return []string{requestID}
	}
	prefix, first := firstID[:strings.LastIndexByte(firstID, '/')+1], sequences.First-sequences.GetEpochStart()
	requestIDs := make([]string, count)
	for i := range requestIDs {
		requestIDs[i] = prefix + strconv.FormatInt(first+int64(i), 10)
	}
	return requestIDs
}
