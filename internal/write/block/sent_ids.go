package block

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// SentIDs remembers most of the request IDs that a member has recently compressed. The leader drops a repeated one as
// a duplicate, and would have to compress the rest of its frame again. A wrong answer costs only bytes or CPU time.
// The zero value is empty, and it is safe for concurrent use.
type SentIDs struct {
	slots [sentIDSlotCount]atomic.Uint32
}

// markRepeats records the IDs of entries, and sets isRepeat[i] if it had that of entries[i]. It sets none for
// a resent backlog, which is worth compressing. s may be nil.
func (s *SentIDs) markRepeats(entries []Entry, isRepeat []bool) {
	repeatCount := 0
	for i := 0; i < len(entries) && s != nil; i++ {
		hash := xxh3.HashString(entries[i].Append.RequestID)
		if s.slots[hash%sentIDSlotCount].Swap(uint32(hash>>32)) == uint32(hash>>32) {
			isRepeat[i] = true
			repeatCount++
		}
	}
	if repeatCount > len(entries)/maxRepeatShareDivisor {
		clear(isRepeat)
	}
}
