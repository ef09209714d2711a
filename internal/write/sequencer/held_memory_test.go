package sequencer

import (
	"bytes"
	"testing"

	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func TestHeldAppendDoesNotAliasItsRead(t *testing.T) {
	h := newHarness(t, getUncachedLimits())
	prepared := h.prepareCall(newAppend("b", "a", "data"), testTimeout)
	request, received := &prepared.request, prepared.request.Append.Payload
	request.ContentDigest = dedup.ComputeDigest(request.Append.Payload)
	h.Submit(h.now, request)
	h.drainOutputs()
	h.finishLookups()
	h.requireUnanswered(prepared)
	if held := request.Append.Payload; !bytes.Equal(held, received) || &held[0] == &received[0] {
		t.Errorf("the held payload is %x at %p, expected a copy of %x at %p", held, held, received, received)
	}
}
