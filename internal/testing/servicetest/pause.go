package servicetest

import (
	"sync"
	"testing"
	"time"
)

// maxTolerablePause is less than the margin of any test that uses WatchPauses.
const maxTolerablePause = 250 * time.Millisecond

// WatchPauses is for a test that compares real durations. The result skips the test if the machine has paused this process since the call.
func WatchPauses(t *testing.T) (skipIfPaused func()) {
	var mutex sync.Mutex
	lastTime, longestGap := time.Now(), time.Duration(0)
	measureLongestGap := func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		now := time.Now()
		lastTime, longestGap = now, max(longestGap, now.Sub(lastTime))
		return longestGap
	}
	ctx := t.Context()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			measureLongestGap()
		}
	}()
	return func() {
		t.Helper()
		if gap := measureLongestGap(); gap > maxTolerablePause {
			t.Skipf("the machine paused this process for %s, so the test's durations prove nothing", gap)
		}
	}
}
