package httpapi

import (
	"errors"
	"runtime"
	"testing"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

var testDecoders = make(budget.DecoderSlots, 1)

func formatHeaderLine(eventCount, headerCount int) []byte {
	encoded := `{"data":"","headers":[` + repeatElement(`{"name":"a","value":null}`, headerCount) + `]}`
	return []byte(`{"request_id":"a","events":[` + repeatElement(encoded, eventCount) + `]}`)
}

// The bound is on all allocations, garbage included, so it also bounds what is live at any time.
func TestLineOfHeadersAllocatesLessThanTwiceItsSize(t *testing.T) {
	line := formatHeaderLine(300, 1000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	request, err := decodeLine(line, testDecoders)
	runtime.ReadMemStats(&after)
	if allocatedBytes := int(after.TotalAlloc - before.TotalAlloc); err != nil || request.EventCount != 300 || allocatedBytes > 2*len(line) {
		t.Fatalf("a line of %d bytes allocated %d bytes for %d events; error %v", len(line), allocatedBytes, request.EventCount, err)
	}
}

func TestEventWithTooManyHeadersIsTooLarge(t *testing.T) {
	if _, err := decodeLine(formatHeaderLine(1, 2*event.MaxEventHeaders), testDecoders); !errors.Is(err, problem.TooLarge) {
		t.Fatalf("the error is %v, expected %s", err, problem.TooLarge)
	}
}
