package kafkaload

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"
)

// unknownIndex is the position of a consumer that has not read a partition since its assignment.
const unknownIndex = -1

// readTrace is what one consumer, or all consumers of one group, have read of one topic.
type readTrace struct {
	name, topic string

	mutex      sync.Mutex
	partitions [partitionCount]partitionTrace
	// committedCounts has, for the key of each series in the topic, the number of its committed records.
	committedCounts map[string]int
	redeliveryCount int
}

type partitionTrace struct {
	// records has ascending offsets. Load.checkLog finds any that it lacks.
	records         []recordDigest
	committedOffset int64
}

type recordDigest struct {
	offset int64
	hash   uint64
}

func computeDigest(offset int64, key, data []byte) recordDigest {
	return recordDigest{offset, xxh3.HashSeed(data, xxh3.Hash(key))}
}

// assignment is a consumer's progress in each partition since its last rebalance. Its readTrace's mutex guards it.
type assignment [partitionCount]struct {
	// nextIndex is a position in partitionTrace.records.
	nextIndex int
	// minOffset is what the group had committed when the assignment began.
	minOffset int64
}

// addTrace must follow the start of all producers.
func (l *Load) addTrace(name, topic string) *readTrace {
	added := &readTrace{name: name, topic: topic, committedCounts: map[string]int{}}
	for _, current := range l.series {
		if added.coversTopic(current.topic) {
			added.committedCounts[current.key] = 0
		}
	}
	l.traces = append(l.traces, added)
	return added
}

func (h *readTrace) coversTopic(topic string) bool {
	return h.topic == topic || h.topic != partitionedTopic
}

func (h *readTrace) getCommittedCount(key string) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.committedCounts[key]
}

func (h *readTrace) beginAssignment(current *assignment) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for i := range current {
		current[i].nextIndex, current[i].minOffset = unknownIndex, h.partitions[i].committedOffset
	}
}

func (h *readTrace) recordCommit(records []*kgo.Record) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, record := range records {
		partition := &h.partitions[record.Partition]
		partition.committedOffset = max(partition.committedOffset, record.Offset+1)
		if count, isProduced := h.committedCounts[string(record.Key)]; isProduced {
			number, _ := strconv.Atoi(string(record.Value)) // Load.checkLog reports a wrong value.
			h.committedCounts[string(record.Key)] = max(count, number+1)
		}
	}
}

// addRecords permits only one kind of repetition: uncommitted events, at the start of an assignment.
func (h *readTrace) addRecords(current *assignment, records []*kgo.Record) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, record := range records {
		partition, position, digest := &h.partitions[record.Partition], &current[record.Partition], computeDigest(record.Offset, record.Key, record.Value)
		index, isRepeated := slices.BinarySearchFunc(partition.records, digest, func(a, b recordDigest) int { return cmp.Compare(a.offset, b.offset) })
		switch {
		case position.nextIndex != unknownIndex && index != position.nextIndex || !isRepeated && index < len(partition.records):
			return fmt.Errorf("%s read offset %d out of order", h.name, record.Offset)
		case record.Offset < position.minOffset:
			return fmt.Errorf("%s resumed at offset %d, expected at least %d", h.name, record.Offset, position.minOffset)
		case !isRepeated:
			partition.records = append(partition.records, digest)
		case partition.records[index] != digest:
			return fmt.Errorf("%s read two different events at offset %d", h.name, record.Offset)
		default:
			h.redeliveryCount++
		}
		position.nextIndex = index + 1
	}
	return nil
}
