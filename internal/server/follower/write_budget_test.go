package follower

import (
	"testing"
	"time"
)

func TestWriteBudgetAllowsOneSecondOfItsRateOnlyAfterASkip(t *testing.T) {
	budget, start := writeBudget{bytesPerSecond: 1000}, time.Now()
	for _, step := range []struct {
		elapsed   time.Duration
		byteCount int
		expected  bool
	}{
		{0, 30, true}, {0, 100, false}, {500 * time.Millisecond, 300, true}, {500 * time.Millisecond, 100, true}, {500 * time.Millisecond, 100, false},
		{2 * time.Second, 999, true}, {2 * time.Second, 2, false}, {time.Hour, 40, false},
	} {
		if actual := budget.spendBytes(start.Add(step.elapsed), step.byteCount); actual != step.expected {
			t.Errorf("%+v: got %t", step, actual)
		}
	}
	if !new(writeBudget).spendBytes(start, 1<<30) {
		t.Error("the zero budget refused a write")
	}
}
