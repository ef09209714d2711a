package kafkaproducer

import (
	"fmt"
	"strconv"

	"github.com/zeebo/xxh3"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
)

// Identity is the part of a Run that never changes. It gives the request IDs, which the leader parses with event.ParseKafkaSequences:
//
//	~kafka/v1/PRODUCER_ID/EPOCH/LAST_SEQUENCE                       with idempotence, for the topic events
//	~kafka/v1/PRODUCER_ID/EPOCH/TOPIC_HASH-PARTITION/LAST_SEQUENCE  with idempotence, for any other
//	~kafka/v1/RANDOM/LAST_SEQUENCE                                  without
//
// With the last sequence in the ID, any gateway can name a batch's predecessor from the batch alone.
type Identity struct {
	// Key has a negative ID without idempotence. Its Partition is "/TOPIC_HASH-PARTITION", or empty for the topic events.
	Key      kafkastate.ProducerKey
	Epoch    int16
	IDPrefix string
}

// NewIdentity calls getRandomText only for a producer without idempotence.
func NewIdentity(topic string, partition int32, header Header, getRandomText func() string) Identity {
	identity := Identity{Key: kafkastate.ProducerKey{ID: header.ProducerID}, Epoch: header.Epoch}
	if !identity.IsIdempotent() {
		identity.IDPrefix = event.KafkaBatchIDPrefix + getRandomText() + "/"
		return identity
	}
	if topic != event.WholeLogTopic {
		// A topic's name can be as long as a request ID.
		identity.Key.Partition = fmt.Sprintf("/%x-%d", xxh3.HashString(topic), partition)
	}
	identity.IDPrefix = fmt.Sprintf("%s%d/%d%s/", event.KafkaBatchIDPrefix, header.ProducerID, header.Epoch, identity.Key.Partition)
	return identity
}

// IsIdempotent reports whether the producer numbers its records.
func (i Identity) IsIdempotent() bool { return i.Key.ID >= 0 }

// FormatRequestID names the batch that ends before end, and returns "" if there is none.
func (i Identity) FormatRequestID(end kafkastate.Sequence) string {
	if end == 0 {
		return ""
	}
	var digits [20]byte
	return i.IDPrefix + string(strconv.AppendInt(digits[:0], int64(end-1), 10))
}
