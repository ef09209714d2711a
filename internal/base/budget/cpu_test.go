package budget

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func TestOnlyLastingDelaysAreSaturation(t *testing.T) {
	var tracker CPUSaturation
	var now clock.Instant
	for index, step := range []struct {
		idleTime    time.Duration
		isSaturated bool
		probeDelay  time.Duration
	}{
		// Two pauses with a recovery between them.
		{time.Hour, false, time.Minute}, {0, false, 0}, {recoveryInterval, false, slowSchedulingDelay},
		{0, false, slowSchedulingDelay}, {0, true, 0},
		// A wait for the CPU is no recovery, however long it is.
		{0, true, 3 * recoveryInterval}, {0, true, 0}, {recoveryInterval, false, 0},
	} {
		now = now.Add(step.idleTime)
		if isSaturated, needsProbe := tracker.checkState(now); isSaturated != step.isSaturated || !needsProbe {
			t.Errorf("step %d: isSaturated is %t and needsProbe %t, expected %t and true", index, isSaturated, needsProbe, step.isSaturated)
		}
		if _, needsProbe := tracker.checkState(now); needsProbe {
			t.Errorf("step %d: needsProbe is true during a probe", index)
		}
		dueAt := now.Add(probeInterval)
		now = dueAt.Add(step.probeDelay)
		tracker.finishProbe(dueAt, now)
	}
}
