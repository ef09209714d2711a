package sequencer

import (
	"strconv"
	"testing"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

func TestProbesOfBacklogStayValidWithinMaxBacklogIDs(t *testing.T) {
	const probeOffset, deadline = 1, clock.Instant(1e12)
	limits := GetDefaultLimits()
	limits.CachedIDs, limits.MaxBacklogIDs = 0, 10
	s := New(limits, event.LogPosition{Term: 1, Index: 1, EndOffset: probeOffset})
	s.SetIndexedOffset(probeOffset)
	var receipt event.Receipt
	commitRequest := func(number int) (needsLookup bool) {
		s.Submit(0, []Request{{
			Append: event.Append{RequestID: strconv.Itoa(number), EventCount: 1}, Deadline: deadline, AbsentBefore: probeOffset,
			Address: newAddress(func(actual event.Receipt, _ error) { receipt = actual }),
		}})
		s.NextBatch(0, 0)
		s.Commit(0, event.LogPosition{Index: s.lastIndex})
		s.SetIndexedOffset(s.endOffset)
		s.TakeReplies().Deliver(0)
		_, _, needsLookup = s.NextLookup()
		return needsLookup
	}
	for number := range limits.MaxBacklogIDs + 1 {
		if commitRequest(number) {
			t.Fatalf("request %d needs a lookup, expected a valid probe", number)
		}
	}
	if expected := (event.Receipt{Offset: probeOffset + 1, Count: 1, Duplicate: true}); commitRequest(1) || receipt != expected {
		t.Errorf("a copy of a retained ID got %+v, expected %+v without a lookup", receipt, expected)
	}
	if !commitRequest(0) {
		t.Errorf("a copy of an evicted ID got %+v, expected a lookup", receipt)
	}
}
