package budget

import "testing"

func TestThreadCountRisesAtOnceAndFallsAfterAQuietPeriod(t *testing.T) {
	scaler := threadScaler{limit: 8}
	for index, step := range []struct {
		usedCores                          float64
		intervalCount, expectedThreadCount int
	}{{0.4, 50, 1}, {0.6, 1, 8}, {0, quietIntervalCount - 1, 8}, {3, 50, 8}, {0.4, quietIntervalCount - 1, 8}, {0.4, 1, 1}} {
		for range step.intervalCount {
			if threadCount := scaler.selectThreadCount(step.usedCores); threadCount != step.expectedThreadCount {
				t.Fatalf("step %d: the thread count is %d, expected %d", index, threadCount, step.expectedThreadCount)
			}
		}
	}
}
