package backoff

import (
	"testing"
	"time"
)

func TestDelaysDoubleFromMinToMax(t *testing.T) {
	policy, delay := Policy{Min: 20, Max: 100}, time.Duration(0)
	for retryCount, expected := range []time.Duration{20, 40, 80, 100, 100} {
		if delay = policy.GetDelay(delay); delay != expected || policy.GetNthDelay(retryCount) != expected {
			t.Errorf("delay %d is %d, and %d by its number, expected %d", retryCount, delay, policy.GetNthDelay(retryCount), expected)
		}
	}
}

func TestJitterRemovesAtMostHalf(t *testing.T) {
	if longest, shortest := AddJitter(100, 0), AddJitter(100, 0.999); longest != 100 || shortest != 51 {
		t.Errorf("the delays are from %d to %d, expected 51 to 100", shortest, longest)
	}
}
