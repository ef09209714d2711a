package admission

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func TestExpiringAppendsAreMarkedOnlyInALongQueue(t *testing.T) {
	const timeout = 2 * time.Second
	for queueLength, isLong := range map[int64]bool{0: false, minBacklogLength: true} {
		var marker Marker
		marker.queueLength.Store(queueLength)
		for elapsed := time.Duration(0); elapsed <= 2*timeout; elapsed += targetDelay / 2 {
			marker.ObserveArrival()
			if isMarked, expected := marker.ObserveReply(clock.Instant(timeout+elapsed), timeout, false), isLong && elapsed >= targetDelay; isMarked != expected {
				t.Fatalf("isMarked is %t after %s with queueLength %d, expected %t", isMarked, elapsed, queueLength, expected)
			}
		}
	}
}
