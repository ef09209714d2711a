package follower

import (
	"testing"
	"time"
)

func TestWriteBudgetAllowsOneSecondOfItsRate(t *testing.T) {
	budget, start := writeBudget{bytesPerSecond: 1000}, time.Now()
	for _, step := range []struct {
		elapsed   time.Duration
		byteCount int
		expected  bool
	}{{0, 900, true}, {0, 200, false}, {500 * time.Millisecond, 300, true}, {time.Hour, 1001, false}} {
		if actual := budget.spendBytes(start.Add(step.elapsed), step.byteCount); actual != step.expected {
			t.Errorf("%+v: got %t", step, actual)
		}
	}
	if !new(writeBudget).spendBytes(start, 1<<30) {
		t.Error("the zero budget refused a write")
	}
}
