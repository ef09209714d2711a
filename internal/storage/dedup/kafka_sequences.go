package dedup

import (
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// maxLastBatchAge exceeds the delivery timeouts of Kafka clients. An older batch may be only in the archive.
const maxLastBatchAge = time.Hour

// lastBatch is a Kafka producer's batch with the highest event.KafkaSequences.End.
type lastBatch struct {
	end        int64
	offset     event.Offset
	eventCount int
	timestamp  event.Timestamp
}

// sequenceEnds has the last inserted batch of each recent Kafka producer. It is only in memory.
type sequenceEnds struct {
	mutex         sync.Mutex
	byProducerKey chain.Table[lastBatch]
}

func (e *sequenceEnds) recordEntry(stored event.DirectoryEntry, timestamp event.Timestamp) {
	if sequences, isBatch := event.ParseKafkaSequences(stored.RequestID, stored.EventCount); isBatch {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if sequences.End > e.byProducerKey.Get(sequences.ProducerKey).end {
			e.byProducerKey.Set(sequences.ProducerKey, lastBatch{sequences.End, stored.Offset, stored.EventCount, timestamp})
		}
	}
}

func (e *sequenceEnds) clearEntries() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.byProducerKey = chain.Table[lastBatch]{RetainedCount: chain.ClusterRetainedCount}
}

func (e *sequenceEnds) getLastBatch(producerKey uint64) lastBatch {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.byProducerKey.Get(producerKey)
}

// GetKafkaSequenceEnd returns the highest event.KafkaSequences.End that Insert has seen for producerKey since Open,
// or 0 if there is none or it was evicted.
func (x *Index) GetKafkaSequenceEnd(producerKey uint64) int64 {
	return x.sequenceEnds.getLastBatch(producerKey).end
}

// FindKafkaBatchBeforeGap returns the batch of GetKafkaSequenceEnd, if that is recent and ends before next.First.
// The batch at next then lacks its predecessor, or starts a later epoch.
func (x *Index) FindKafkaBatchBeforeGap(next event.KafkaSequences) (_ event.Receipt, exists bool) {
	last := x.sequenceEnds.getLastBatch(next.ProducerKey)
	isRecent := time.Duration(x.LogPosition().Timestamp-last.timestamp) <= maxLastBatchAge
	return event.Receipt{Offset: last.offset, Count: last.eventCount}, last.end > 0 && last.end < next.First && isRecent
}
