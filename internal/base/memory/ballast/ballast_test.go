package ballast

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func isBallastLive() bool {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc >= ballastBytes
}

func TestBallastLastsAsLongAsTheReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, phase := range []struct {
			bytesPerPeriod int
			expected       bool
		}{{minPeriodBytes / 2, false}, {4 * minPeriodBytes, true}, {0, false}} {
			for range 50 {
				ObserveBytes(phase.bytesPerPeriod / 10)
				time.Sleep(period / 10)
			}
			if actual := isBallastLive(); actual != phase.expected {
				t.Fatalf("at %d bytes a period, the ballast is live: %t, expected %t", phase.bytesPerPeriod, actual, phase.expected)
			}
		}
	})
}
