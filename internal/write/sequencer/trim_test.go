package sequencer

import (
	"strconv"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func TestTrimmedTablesFindEveryRemainingID(t *testing.T) {
	s := New(GetDefaultLimits(), event.LogPosition{})
	ids, endOffset := &s.ids, event.Offset(0)
	var states []*idState
	for _, remainingCount := range []int{1000, 0, 1, 1024, 1023} {
		for range 20_000 {
			requestID := "request-" + strconv.Itoa(int(endOffset))
			state := s.acquireID(requestID, ids.states.hashRequestID(requestID), 0)
			state.original = dedup.Original{Offset: endOffset}
			ids.ordered.add(state)
			states, endOffset = append(states, state), endOffset+1
		}
		removedCount := len(states) - remainingCount
		for _, state := range states[:removedCount] {
			ids.ordered.removeOldest()
			ids.release(state)
		}
		s.TrimQueues()
		for i, state := range states {
			original, isOrdered := ids.ordered.find(state.requestID, state.hash)
			hasState := ids.states.find(state.requestID, state.hash) == state
			if isExpected := i >= removedCount; isOrdered != isExpected || hasState != isExpected || isExpected && original != state.original {
				t.Fatalf("%s has %+v, is ordered: %t and has a state: %t; expected %t", state.requestID, original, isOrdered, hasState, isExpected)
			}
		}
		states = states[removedCount:]
		ordered := &ids.ordered
		if longest := max(len(ids.states.buckets), len(ordered.buckets), len(ordered.entries.elements), len(ordered.idBytes.elements)); longest > 16<<10 {
			t.Fatalf("a table has %d elements for %d request IDs", longest, remainingCount)
		}
	}
}
