package logclock

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

func TestAgreementNeedsRecentAndEqualReadingsOfAMajority(t *testing.T) {
	const correct, wrong = event.Timestamp(1000 * time.Hour), event.Timestamp(9000 * time.Hour)
	c, now := New(0, 3, 0), clock.Instant(0)
	if c.ObserveReading(now, 1, correct); c.FindAgreedTime(now, wrong, 0) != 0 {
		t.Error("two different clocks agree")
	}
	if c.ObserveReading(now, 2, correct); c.FindAgreedTime(now, wrong, 0) != correct {
		t.Error("the two correct clocks do not agree")
	}
	var agreed event.Timestamp
	for range 2 * maxReadingAge / ReadingInterval {
		now = now.Add(ReadingInterval)
		agreed = c.FindAgreedTime(now, correct+event.Timestamp(now), 0)
	}
	if agreed != 0 {
		t.Error("old readings agree")
	}
}
