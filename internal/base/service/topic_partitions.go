package service

import (
	"encoding/binary"

	"github.com/quorlog/quorlog/internal/base/event"
)

// EarlierCounts lists the partition counts that a topic has had before its current one, oldest first. It is a string, so that a Topic is comparable:
//
//	(end offset u64 | partition count minus 1, u8)...
type EarlierCounts string

const earlierCountBytes = 9

// IsValid reports whether the list ends after a whole element.
func (c EarlierCounts) IsValid() bool { return len(c)%earlierCountBytes == 0 }

// GetEndOffset returns the offset at which the last of the counts ends, or 0.
func (c EarlierCounts) GetEndOffset() event.Offset {
	if len(c) < earlierCountBytes {
		return 0
	}
	return event.Offset(binary.LittleEndian.Uint64([]byte(c[len(c)-earlierCountBytes:])))
}

// WithPartitionCount returns the topic that has partitionCount for its events from offset on. Earlier events keep their partitions.
func (t Topic) WithPartitionCount(partitionCount int, offset event.Offset) Topic {
	t.EarlierCounts += EarlierCounts(append(binary.LittleEndian.AppendUint64(nil, uint64(offset)), byte(t.PartitionCount-1)))
	t.PartitionCount, t.PartitionCountOffset = partitionCount, offset
	return t
}

// GetPartitionCountAt returns the count that decides the partition of the event at offset.
func (t *Topic) GetPartitionCountAt(offset event.Offset) int {
	count := t.PartitionCount
	for rest := t.EarlierCounts; offset < rest.GetEndOffset(); rest = rest[:len(rest)-earlierCountBytes] {
		count = int(rest[len(rest)-1]) + 1
	}
	return count
}

// GetPartition returns the partition in which Kafka's consumers get a record of the topic. It never changes.
func (t *Topic) GetPartition(record *event.RecordView) event.Partition {
	return record.GetPartition(t.GetPartitionCountAt(record.Offset))
}

// GetFilter returns a filter that matches at least the records of the partitions with indexes. GetPartition decides about each.
func (t *Topic) GetFilter(indexes ...event.Partition) event.Filter {
	if t.EarlierCounts != "" {
		return event.Filter{Topic: t.Name}
	}
	return event.Filter{Topic: t.Name, Partitions: event.PartitionSet{Count: t.PartitionCount, Indexes: indexes}}
}

// GetFirstOffset returns an offset that no record of the partition with index precedes.
func (t *Topic) GetFirstOffset(index event.Partition) event.Offset {
	offset := t.FirstOffset
	for rest := t.EarlierCounts; len(rest) > 0 && int(rest[earlierCountBytes-1]) < int(index); rest = rest[earlierCountBytes:] {
		offset = rest[:earlierCountBytes].GetEndOffset()
	}
	return offset
}
