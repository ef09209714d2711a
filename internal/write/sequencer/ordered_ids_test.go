package sequencer

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// The hash is the ID's length, so that most IDs collide.
func TestOrderedIDsEqualAQueue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		committed, firstOffset := newOrderedIDs(), event.Offset(0)
		var queue []string
		for _, requestID := range rapid.SliceOfN(rapid.StringMatching(`[ab]{1,7}`), 100, 200).Draw(t, "requestIDs") {
			index := slices.Index(queue, requestID)
			original, exists := committed.find(requestID, uint64(len(requestID)))
			if exists != (index >= 0) || exists && original.Offset != firstOffset+event.Offset(index) {
				t.Fatalf("find(%q) returned %+v, %t; the queue has %v from offset %d", requestID, original, exists, queue, firstOffset)
			}
			if !exists {
				original = dedup.Original{Offset: firstOffset + event.Offset(len(queue))}
				committed.add(&idState{requestID: requestID, hash: uint64(len(requestID)), original: original})
				queue = append(queue, requestID)
			}
			if rapid.IntRange(0, 3).Draw(t, "action") == 3 {
				committed.removeOldest()
				queue, firstOffset = queue[1:], firstOffset+1
			}
		}
	})
}
