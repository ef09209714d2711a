package sequencer

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestHeldAppendDoesNotAliasItsRead(t *testing.T) {
	h := newHarness(t, getUncachedLimits())
	prepared := h.prepareCall(newAppend("b", "a", "data"), testTimeout)
	h.submitCall(prepared)
	h.finishLookups()
	h.requireUnanswered(prepared)
	requireDetached(t, h.pending.attempts[0], prepared.request.Append)
}

func TestAppendAmongRefusedOnesDoesNotAliasItsBlock(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.changeAdmission(AdmissionPaused)
	admitted := h.prepareCall(newAppend("a", "", "data"), testTimeout).request
	h.Submit(h.now, []Request{h.prepareCall(newAppend("b", "", "data"), 0).request, admitted, h.prepareCall(newAppend("c", "", "data"), 0).request})
	requireDetached(t, h.pending.attempts[0], admitted.Append)
}

func requireDetached(t *testing.T, current *attempt, received event.Append) {
	t.Helper()
	if held := current.Append.Payload; !bytes.Equal(held, received.Payload) || &held[0] == &received.Payload[0] {
		t.Errorf("the payload is %x at %p, expected a copy of %x at %p", held, held, received.Payload, received.Payload)
	}
	if held := current.state.requestID; held != received.RequestID || unsafe.StringData(held) == unsafe.StringData(received.RequestID) {
		t.Errorf("the request ID is %q, expected a copy of %q", held, received.RequestID)
	}
}
