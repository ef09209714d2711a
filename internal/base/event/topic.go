package event

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	// WholeLogTopic names all events. An event that is appended to it has no topic.
	WholeLogTopic = "events"
	// MaxTopicBytes is Kafka's limit.
	MaxTopicBytes = 249
)

// ErrTopicsUnsupported refuses topics below feature level 2.
var ErrTopicsUnsupported = problem.Errorf(problem.InvalidRequest,
	"topics need feature level 2, and the cluster has level 1; upgrade all members, after which `quorlog status` shows level 2")

// ValidateTopic returns a *problem.Error unless name follows Kafka's rules for topic names.
func ValidateTopic(name string) error {
	isValid := name != "" && len(name) <= MaxTopicBytes && name != "." && name != ".."
	for i := 0; isValid && i < len(name); i++ {
		c := name[i]
		isValid = 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '-' || c == '.' || c == '_'
	}
	if !isValid {
		return problem.Errorf(problem.InvalidRequest, `topic is %.300q; use 1 to %d ASCII letters, digits, ".", "_" and "-", other than "." and ".."`, name, MaxTopicBytes)
	}
	return nil
}

// IsReservedTopic reports whether name is that of one of Kafka's internal topics, which tools read in Kafka's own formats. No such
// topic is created. It decides the replicated state, so a change needs a new feature level.
func IsReservedTopic(name string) bool {
	return slices.Contains(reservedTopics[:], name)
}

var reservedTopics = [...]string{"__consumer_offsets", "__transaction_state", "__share_group_state", "__cluster_metadata"}

// ReservedTopicCount is the number of names for which IsReservedTopic is true.
const ReservedTopicCount = len(reservedTopics)

// topicPartition is an event's topic and the partition that its producer chose.
//
// Invariant: partition is zero if topic is empty, and topic is not WholeLogTopic.
type topicPartition struct {
	topic     string
	partition ProducerPartition
}

func (e *Event) getTopicPartition() topicPartition {
	if e.Topic == "" || e.Topic == WholeLogTopic {
		return topicPartition{}
	}
	return topicPartition{e.Topic, e.ProducerPartition}
}

func (t topicPartition) validate() error {
	switch {
	case t == topicPartition{}:
		return nil
	case t.partition.indexPlusOne > MaxPartitionCount:
		return problem.Errorf(problem.InvalidRequest, "partition is %d; use 0 to %d", t.partition.indexPlusOne-1, MaxPartitionCount-1)
	case t.topic == WholeLogTopic:
		return problem.Errorf(problem.InvalidRequest, "the payload has the topic %q; encode it as an empty topic", WholeLogTopic)
	}
	return ValidateTopic(t.topic)
}

// encode writes:
//
//	topic bytes | 0, or the partition plus 1, uvarint
func (t topicPartition) encode(encoder *wire.Encoder) {
	encoder.PutString(t.topic)
	encoder.PutUvarint(uint64(t.partition.indexPlusOne))
}

// decodeTopicPartition returns a topic that aliases the decoder's buffer.
func decodeTopicPartition(decoder *wire.Decoder) topicPartition {
	return topicPartition{decoder.ReadAliasedString(), ProducerPartition{uint32(min(decoder.ReadUvarint(), 1<<31))}}
}
