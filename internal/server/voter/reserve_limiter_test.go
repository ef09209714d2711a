package voter

import (
	"testing"
	"time"
)

func TestLimitedWritesContinueAndTakeLittleSpace(t *testing.T) {
	const day = 24 * time.Hour
	for _, byteCount := range []int{7, 300, 4000} {
		var limiter reserveLimiter
		var totalBytes int
		var lastAdmission time.Duration
		startTime := time.Now()
		for elapsed := time.Duration(0); elapsed < day; elapsed += 100 * time.Millisecond {
			if limiter.admitWrite(startTime.Add(elapsed), byteCount) {
				totalBytes, lastAdmission = totalBytes+byteCount+reserveUnitBytes/2, elapsed
			}
		}
		if totalBytes > 2_500_000 || lastAdmission < day-10*time.Minute {
			t.Errorf("writes of %d bytes took %d bytes in a day, and the last was admitted after %v", byteCount, totalBytes, lastAdmission)
		}
		if limiter.resetInterval(); !limiter.admitWrite(startTime, byteCount) {
			t.Errorf("a write of %d bytes is refused after a reset", byteCount)
		}
	}
}
