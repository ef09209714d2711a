package nativeapi

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func TestLateAppendsAreAdmittedOnlyAtALowRate(t *testing.T) {
	const seconds = 3
	for rate, expectedRate := range map[int]int{200: 200, 10_000: lateAppendsPerSecond} {
		var lateBudget lateAppendBudget
		admittedCount := 0
		for index := range seconds * rate {
			if lateBudget.admitAppend(clock.Instant(index * int(time.Second) / rate)) {
				admittedCount++
			}
		}
		if admittedCount != seconds*expectedRate {
			t.Errorf("at %d appends a second, %d were admitted, expected %d", rate, admittedCount, seconds*expectedRate)
		}
	}
}
