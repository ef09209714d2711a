package event

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"
)

// Partition numbers the parts of a topic from 0.
type Partition int32

// MaxPartitionCount bounds a topic's partitions. Each costs a consumer group one cursor.
const MaxPartitionCount = 256

// ProducerPartition is the partition that a producer chose for an event. The zero value means that it chose none.
type ProducerPartition struct{ indexPlusOne uint32 }

// NewProducerPartition returns the zero ProducerPartition for a negative index.
func NewProducerPartition(index int32) ProducerPartition {
	return ProducerPartition{uint32(max(index, -1)) + 1}
}

// IsZero reports whether the producer chose no partition.
func (p ProducerPartition) IsZero() bool { return p.indexPlusOne == 0 }

// Index returns -1 for the zero ProducerPartition.
func (p ProducerPartition) Index() int32 { return int32(p.indexPlusOne - 1) }

// GetPartition returns the record's partition in a topic of partitionCount partitions, which is at least 1.
func (r *Record) GetPartition(partitionCount int) Partition {
	return Partition(r.GetPartitionHash() % uint32(partitionCount))
}

// GetPartitionHash returns the value whose remainder is GetPartition. Consumers' saved offsets depend
// on it, so it must never change. The events of one append that have no key share a partition.
func (r *Record) GetPartitionHash() uint32 {
	switch {
	case !r.ProducerPartition.IsZero():
		return uint32(r.ProducerPartition.Index())
	case r.Key != nil:
		return hashMurmur2(r.Key) & math.MaxInt32
	}
	return uint32(xxh3.HashString(r.RequestID))
}

// hashMurmur2 is MurmurHash2 with the seed of Kafka's default partitioner. franz-go does not export its copy.
func hashMurmur2(key []byte) uint32 {
	const seed, multiplier = 0x9747b28c, 0x5bd1e995
	hash := seed ^ uint32(len(key))
	for ; len(key) >= 4; key = key[4:] {
		word := binary.LittleEndian.Uint32(key) * multiplier
		hash = hash*multiplier ^ (word^word>>24)*multiplier
	}
	if len(key) > 0 {
		for i, value := range key {
			hash ^= uint32(value) << (8 * i)
		}
		hash *= multiplier
	}
	hash = (hash ^ hash>>13) * multiplier
	return hash ^ hash>>15
}
