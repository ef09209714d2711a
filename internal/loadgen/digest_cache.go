package loadgen

import (
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/history"
)

// digestCache lets readers that receive the same bytes share the work of decoding them. Every
// reader still hashes each byte that it received. It is safe for concurrent use.
type digestCache struct {
	slots [1 << 12]struct {
		mutex  sync.Mutex
		key    digestKey
		digest history.Digest
	}
}

type digestKey struct {
	batchHash xxh3.Uint128
	from, end event.Offset
}

// digestBatch covers the events of batch in [from, end). records is reusable memory.
func (c *digestCache) digestBatch(batch event.Batch, from, end event.Offset, records *[]event.Record) history.Digest {
	key := digestKey{xxh3.Hash128(batch), max(from, batch.FirstOffset()), min(end, batch.EndOffset())}
	slot := &c.slots[key.batchHash.Lo%uint64(len(c.slots))]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.key != key {
		// An undecodable batch yields no records, which the checker reports as a wrong digest.
		*records, _ = batch.AppendRecords((*records)[:0], from, end)
		slot.key, slot.digest = key, 0
		for i := range *records {
			slot.digest += history.DigestRecord(&(*records)[i])
		}
	}
	return slot.digest
}
