package budget

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

func TestOnlyLastingDelaysAreSaturation(t *testing.T) {
	slowCount, now := countSlowSchedulings(), clock.Instant(0)
	tracker := saturation{countSlowSchedulings: func() uint64 { return slowCount }}
	for index, sample := range []struct {
		elapsed     time.Duration
		slowCount   uint64
		isSaturated bool
	}{
		{time.Hour, 9, false}, {sampleInterval, 9, false}, {sampleInterval, 0, false}, {recoveryInterval, 1, false},
		{sampleInterval, 1, true}, {recoveryInterval, 0, true}, {sampleInterval, 0, false},
	} {
		if now, slowCount = now.Add(sample.elapsed), slowCount+sample.slowCount; tracker.isSaturated(now) != sample.isSaturated {
			t.Errorf("sample %d: isSaturated is not %t", index, sample.isSaturated)
		}
	}
}
