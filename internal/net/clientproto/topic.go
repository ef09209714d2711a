package clientproto

import (
	"math"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// The flags of a requested topic.
const (
	topicIsVersioned uint8 = 1 << iota
	topicHasDenseOffsets
)

// encodeTopic omits flags that are 0.
func encodeTopic(encoder *wire.Encoder, topic *service.Topic) {
	encoder.PutString(topic.Name)
	encoder.PutUvarint(uint64(topic.PartitionCount))
	var flags uint8
	if topic.IsVersioned {
		flags |= topicIsVersioned
	}
	if topic.HasDenseOffsets {
		flags |= topicHasDenseOffsets
	}
	if flags != 0 {
		encoder.PutUint8(flags)
	}
}

func decodeTopic(decoder *wire.Decoder) *service.Topic {
	topic := &service.Topic{Name: decoder.ReadString(), PartitionCount: int(min(decoder.ReadUvarint(), math.MaxInt32))}
	if decoder.Len() > 0 {
		flags := decoder.ReadUint8()
		if flags == 0 || flags > topicIsVersioned|topicHasDenseOffsets {
			decoder.Failf("the topic has the flags %#x; use 1 to 3, or omit them", flags)
		}
		topic.IsVersioned, topic.HasDenseOffsets = flags&topicIsVersioned != 0, flags&topicHasDenseOffsets != 0
	}
	return topic
}
