package dedup

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// sequenceEnds has the end of the last inserted batch of each recent Kafka producer. It is only in memory.
type sequenceEnds struct {
	mutex         sync.Mutex
	byProducerKey chain.Table[int64]
}

func (e *sequenceEnds) recordEntry(stored event.DirectoryEntry) {
	if sequences, isBatch := event.ParseKafkaSequences(stored.RequestID, stored.EventCount); isBatch {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.byProducerKey.Set(sequences.ProducerKey, max(sequences.End, e.byProducerKey.Get(sequences.ProducerKey)))
	}
}

func (e *sequenceEnds) clearEntries() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.byProducerKey = chain.Table[int64]{}
}

// GetKafkaSequenceEnd returns the highest event.KafkaSequences.End that Insert has seen for producerKey since Open,
// or 0 if there is none or it was evicted.
func (x *Index) GetKafkaSequenceEnd(producerKey uint64) int64 {
	x.sequenceEnds.mutex.Lock()
	defer x.sequenceEnds.mutex.Unlock()
	return x.sequenceEnds.byProducerKey.Get(producerKey)
}
