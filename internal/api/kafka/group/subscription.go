package kafkagroup

import (
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/service"
)

// This file reads what groups of ConsumerProtocolType exchange. Unlike kmsg, it allocates nothing for an array's stated length.
//
//	subscription  version i16 | topics | user data nullable bytes | from version 1: owned partitions | ...
//	assignment    version i16 | partitions | ...
//	partitions    array of (topic string | array of i32)

// maxComparedCount bounds the memory of a comparison. Beyond it the result is a rebalance.
const maxComparedCount = 1 << 17

type topicPartition struct {
	topic string
	index int32
}

// ListSubscribedTopics returns the topics that the consumers of a stored group read, sorted by name.
func ListSubscribedTopics(stored service.StateEntry) ([]string, error) {
	entry, membership, err := kafkastate.DecodeGroup(stored)
	if err != nil || entry.ProtocolType != ConsumerProtocolType {
		return nil, err
	}
	topics := map[string]bool{}
	for _, member := range membership.Members {
		for _, protocol := range member.Protocols {
			reader := &kbin.Reader{Src: protocol.Subscription}
			if reader.Int16(); len(topics) < maxComparedCount {
				maps.Copy(topics, readTopics(reader))
			}
		}
	}
	return slices.Sorted(maps.Keys(topics)), nil
}

// keepsAssignment is false if a restarted consumer has other topics than its predecessor. It is also false
// if the predecessor had yet to give up a partition, because a cooperative group assigns that only in a further rebalance.
func keepsAssignment(previousSubscription, nextSubscription, assignment []byte) bool {
	previous, next, assigned := &kbin.Reader{Src: previousSubscription}, &kbin.Reader{Src: nextSubscription}, &kbin.Reader{Src: assignment}
	version := previous.Int16()
	next.Int16()
	if !maps.Equal(readTopics(previous), readTopics(next)) || !previous.Ok() || !next.Ok() {
		return false
	}
	if version == 0 {
		return true
	}
	previous.NullableBytes()
	assigned.Int16()
	ownedPartitions, assignedPartitions := readPartitions(previous), readPartitions(assigned)
	for owned := range ownedPartitions {
		if !assignedPartitions[owned] {
			return false
		}
	}
	return previous.Ok()
}

// limitCount fails reader once count has reached maxComparedCount.
func limitCount(reader *kbin.Reader, count int) (isOk bool) {
	if count >= maxComparedCount {
		reader.Span(len(reader.Src) + 1)
	}
	return reader.Ok()
}

func readTopics(reader *kbin.Reader) map[string]bool {
	topics := map[string]bool{}
	for count := reader.ArrayLen(); count > 0 && limitCount(reader, len(topics)); count-- {
		topics[reader.String()] = true
	}
	return topics
}

func readPartitions(reader *kbin.Reader) map[topicPartition]bool {
	partitions := map[topicPartition]bool{}
	for topicCount := reader.ArrayLen(); topicCount > 0 && reader.Ok(); topicCount-- {
		topic := reader.String()
		for count := reader.ArrayLen(); count > 0 && limitCount(reader, len(partitions)); count-- {
			partitions[topicPartition{topic, reader.Int32()}] = true
		}
	}
	return partitions
}
