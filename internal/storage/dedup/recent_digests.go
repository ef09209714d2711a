package dedup

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
)

// recentDigests confirms the index's hits on the newest appends without a read of the log. A read
// decompresses a whole batch, which costs as much as storing dozens of appends. The retries of an
// overload would so take the CPU from new appends, which then expire and are retried too.
//
// It is a ring with one slot for each offset. The slot of an append's first event holds two words:
//
//	keyed digest of the request ID xor offset, 48 bits | event count, 16 bits
//	ContentDigest
//
// The digest's key is independent of the index's, so a confirmed hit has matched 112 secret bits.
// The offset in the first word invalidates a slot that an older or a newer append has written.
type recentDigests struct {
	slotCount uint64

	mutex sync.Mutex
	// chunks is nil after free. Each chunk is allocated on first use.
	chunks []wordArray
}

const (
	wordsPerDigestSlot = 2
	eventCountBits     = 16
	eventCountMask     = 1<<eventCountBits - 1
)

var requestIDKey = GenerateKey()

func newRecentDigests(maxBytes int64) *recentDigests {
	slotCount := int(maxBytes / (wordsPerDigestSlot * wordBytes))
	return &recentDigests{slotCount: uint64(slotCount), chunks: make([]wordArray, divideRoundingUp(slotCount, digestSlotsPerChunk))}
}

func computeRequestTag(requestID string, offset event.Offset) uint64 {
	return (SipHash(requestIDKey, getBytes(requestID)) ^ uint64(offset)) << eventCountBits
}

// getSlotLocked requires a chunk.
func (r *recentDigests) getSlotLocked(offset event.Offset) []uint64 {
	slotIndex := int(uint64(offset) % r.slotCount)
	chunk := &r.chunks[slotIndex/digestSlotsPerChunk]
	if chunk.words == nil {
		firstIndex := slotIndex - slotIndex%digestSlotsPerChunk
		*chunk = allocateWords(min(int(r.slotCount)-firstIndex, digestSlotsPerChunk) * wordsPerDigestSlot)
	}
	return chunk.words[slotIndex%digestSlotsPerChunk*wordsPerDigestSlot:][:wordsPerDigestSlot]
}

// RecordCommitted lets Lookup confirm a hit on this append from memory. The append must have committed:
// another leader could otherwise store different events under the same request ID, at the same offset.
func (x *Index) RecordCommitted(requestID string, original Original) {
	r, tag := x.recentDigests, computeRequestTag(requestID, original.Offset)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.chunks) > 0 && original.EventCount <= eventCountMask {
		slot := r.getSlotLocked(original.Offset)
		slot[0], slot[1] = tag|uint64(original.EventCount), uint64(original.ContentDigest)
	}
}

// confirmHit returns the append at offset if it was recorded with requestID. Otherwise only the log can tell.
func (r *recentDigests) confirmHit(requestID string, offset event.Offset) (original Original, isConfirmed bool) {
	tag := computeRequestTag(requestID, offset)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.chunks) == 0 {
		return Original{}, false
	}
	slot := r.getSlotLocked(offset)
	original = Original{Offset: offset, EventCount: int(slot[0] & eventCountMask), ContentDigest: ContentDigest(slot[1])}
	return original, original.EventCount > 0 && slot[0]&^eventCountMask == tag
}

func (r *recentDigests) free() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, chunk := range r.chunks {
		chunk.free()
	}
	r.chunks = nil
}
