package dedup

import (
	"math/bits"

	"github.com/quorlog/quorlog/internal/base/event"
)

const entryBytes = 16

// entry states that the request ID of the append at offset has this hash.
type entry struct {
	hash   uint64
	offset event.Offset
}

// entrySource yields entries in hash order.
type entrySource interface {
	// appendNext appends the next entries to buffer, or none at the end.
	appendNext(buffer []entry) ([]entry, error)
}

// scaleHash maps hash to [0, count) and preserves order. Tables, runs and filters are all
// addressed by it, so each can be read or written in one sequential pass in hash order.
func scaleHash(hash uint64, count int) int {
	scaled, _ := bits.Mul64(hash, uint64(count))
	return int(scaled)
}
