package client

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func TestOnlyUnknownOutcomesWithoutAReceiptAreAStall(t *testing.T) {
	var detector stallDetector
	for _, result := range []struct {
		sendSecond, resultSecond int
		err                      error
		expected                 bool
	}{
		{1, 2, ErrOverloaded, false},
		{10, 11, ErrOutcomeUnknown, false},
		{11, 13, ErrOutcomeUnknown, false},
		{13, 14, nil, false},
		{11, 16, ErrOutcomeUnknown, false}, // Another append got a receipt during its wait.
		{16, 17, ErrOutcomeUnknown, false},
		{26, 28, ErrOutcomeUnknown, false},
		{28, 30, ErrOutcomeUnknown, true},
		{30, 31, nil, false},
		{100, 101, ErrOutcomeUnknown, false}, // An idle period is no wait.
		{101, 102, nil, false},
		{200, 205, ErrOutcomeUnknown, true},
	} {
		now, sentAt := clock.Instant(result.resultSecond)*clock.Instant(time.Second), clock.Instant(result.sendSecond)*clock.Instant(time.Second)
		if isStalled := detector.observeResult(now, sentAt, result.err); isStalled != result.expected {
			t.Errorf("after %+v, isStalled is %t", result, isStalled)
		}
	}
}
