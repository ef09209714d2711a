package budget

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

func TestOnlyAStandingQueueIsExcessive(t *testing.T) {
	const overloadDelay = MaxQueueDelay / 5
	var delay QueueDelay
	var now clock.Instant
	for index, marker := range []struct {
		idle, wait  time.Duration
		isExcessive bool
	}{
		{0, time.Minute, false}, {0, MaxQueueDelay, false}, {recoveryInterval, time.Second, false}, {0, MaxQueueDelay + 1, true},
		{0, overloadDelay, false}, {0, overloadDelay + 1, true}, {recoveryInterval + 1, time.Second, false},
	} {
		if now = now.Add(marker.idle); !delay.StartMarker(now, overloadDelay) || delay.StartMarker(now, overloadDelay) {
			t.Fatalf("marker %d did not start exactly once", index)
		}
		if now = now.Add(marker.wait); delay.IsExcessive(now) != marker.isExcessive {
			t.Errorf("marker %d: IsExcessive is not %t", index, marker.isExcessive)
		}
		if delay.FinishMarker(now); delay.IsExcessive(now.Add(time.Hour)) {
			t.Errorf("the delay is excessive after marker %d has finished", index)
		}
	}
}
