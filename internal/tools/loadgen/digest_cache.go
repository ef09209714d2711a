package loadgen

import (
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// digestCache lets readers that receive the same bytes share the work of decoding them. Every
// reader still hashes each byte that it received. It is safe for concurrent use.
type digestCache struct {
	slots [1 << 12]struct {
		mutex  sync.Mutex
		key    digestKey
		digest checker.Digest
	}
}

type digestKey struct {
	batchHash xxh3.Uint128
	from, end event.Offset
}

// digestBatch covers the events of batch in [from, end).
func (c *digestCache) digestBatch(batch event.Batch, from, end event.Offset, decoder *event.RecordDecoder) checker.Digest {
	key := digestKey{xxh3.Hash128(batch), max(from, batch.FirstOffset()), min(end, batch.EndOffset())}
	slot := &c.slots[key.batchHash.Lo%uint64(len(c.slots))]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.key != key {
		slot.key, slot.digest = key, 0
		for record, err := range decoder.IterateRecords(batch, from, end) {
			if err != nil {
				slot.digest = 0 // The checker reports an undecodable batch as a wrong digest.
				break
			}
			slot.digest += checker.DigestRecord(&record)
		}
	}
	return slot.digest
}
